/** The values of services, their stored form, and the primitives that need nothing but values. */
package tollgate.runtime.value;

/** Compiles services and atomic blocks from source to terms. */
package tollgate.compiler;

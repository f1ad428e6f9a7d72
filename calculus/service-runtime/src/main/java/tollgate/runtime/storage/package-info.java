/**
 * The records of services: a buffer of one cut's writes that can be undone, and ordered maps made
 * of such records. The bytes depend on the writes alone, and never on what is cached.
 */
package tollgate.runtime.storage;

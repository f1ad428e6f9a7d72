/**
 * The files that a validator reads when it starts. Each carries a format name and a version, and a
 * complaint about one names the file and the field.
 */
package tollgate.node.config;

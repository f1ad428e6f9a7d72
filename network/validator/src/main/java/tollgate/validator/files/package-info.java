/** The file layout that snapshots and history share. */
package tollgate.validator.files;

/**
 * A validator as a process: it reads its files, makes the host's ports real, and serves.
 *
 * <p>One thread, the loop, runs consensus, the links and the HTTP API. Five workers do the slow
 * jobs. An exception that escapes on any thread halts the process at once, with no clean-up, since
 * a crash is the one ending that recovery must handle anyway.
 */
package tollgate.node;

/**
 * What the launcher runs once after a build, so that commands start sooner. The JVM's start cache
 * holds the classes that a rehearsal loaded, and loads them all at every start.
 */
package tollgate.cli.start;

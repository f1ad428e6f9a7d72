/** Time, disks and links made from a seed. One thread runs them all, and a seed replays exactly. */
package tollgate.host.fake;

/** Holds event streams open beside a run, as users who want to hear that they were outbid. */
package tollgate.load.streams;

/** Rates and fair shares. The caller passes the time in, so a simulation replays exactly. */
package tollgate.validator.pace;

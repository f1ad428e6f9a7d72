/**
 * A validator's HTTP API, which {@code openapi.json} describes.
 *
 * <p>It runs on the validator's own loop and keeps no state of the ledger's. Every answer that can
 * be certified carries its proof. A validator that is not ready, or may be cut off, answers 503
 * rather than pass off old state as current.
 */
package tollgate.api;

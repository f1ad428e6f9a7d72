/**
 * The text formats that validators, clients and tools exchange: the network file and the bodies of
 * the HTTP API.
 *
 * <p>JSON is for people and scripts. Nothing is signed or hashed as JSON: evidence travels in its
 * binary encoding, and a client believes only what it decodes from that.
 */
package tollgate.schema;

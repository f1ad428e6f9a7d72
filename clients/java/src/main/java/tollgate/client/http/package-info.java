/**
 * Asynchronous HTTP/1.1 over pooled connections, on one thread. It knows nothing of Tollgate,
 * retries nothing, and bounds the size and the duration of every response.
 */
package tollgate.client.http;

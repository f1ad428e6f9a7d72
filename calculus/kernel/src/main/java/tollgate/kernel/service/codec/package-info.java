/**
 * The one encoding of services and {@code atomic} blocks. Terms and types are in prefix order, and
 * shallow enough to be read by recursion. {@code vectors/services.txt} pins it.
 */
package tollgate.kernel.service.codec;

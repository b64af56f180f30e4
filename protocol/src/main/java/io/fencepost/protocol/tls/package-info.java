/**
 * Certificates, the roles that they carry, and which role may make which call. It has no thread of
 * its own.
 */
package io.fencepost.protocol.tls;

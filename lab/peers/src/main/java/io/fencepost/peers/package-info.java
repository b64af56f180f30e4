/**
 * The benchmark's job as other systems would do it, and its check. An operation goes on in the
 * threads of that system's client.
 */
package io.fencepost.peers;

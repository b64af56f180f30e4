/**
 * Breaks the processes, disks and links of a local cluster, and undoes that. Its relays have
 * threads of their own.
 */
package io.fencepost.harness.fault;

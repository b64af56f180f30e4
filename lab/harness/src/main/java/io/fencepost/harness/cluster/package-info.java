/**
 * Starts, finds and stops a local cluster of real processes. Each call blocks its caller's thread.
 */
package io.fencepost.harness.cluster;

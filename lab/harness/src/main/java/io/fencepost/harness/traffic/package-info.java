/**
 * Sends a workload's operations when they are due, and records them. A pacer's thread starts each,
 * and the client's network thread does the rest, so nothing here may block.
 */
package io.fencepost.harness.traffic;

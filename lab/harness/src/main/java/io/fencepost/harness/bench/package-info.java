/**
 * Runs a workload on a cluster, and works out its figures and report. The steps run in turn on the
 * command's thread.
 */
package io.fencepost.harness.bench;

/** Reads a workload's file, and draws its operations from the seed. Any thread may draw. */
package io.fencepost.harness.workload;

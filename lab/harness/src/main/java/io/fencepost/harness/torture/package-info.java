/**
 * Hits a real cluster with random faults while client processes record, and checks their record.
 * Faults and clients run beside each other, so a seed repeats the plan but not the timing.
 */
package io.fencepost.harness.torture;

/**
 * Runs the core with simulated clients, logs and databases, and checks every promise. One run has
 * one thread and follows from its seed.
 */
package io.fencepost.harness.sim;

/** Simulated time and chance, which the simulators share. One thread owns a run. */
package io.fencepost.harness.timeline;

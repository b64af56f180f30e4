package io.fencepost.harness.fault;

import java.util.List;

/**
 * What a fault really did.
 *
 * @param victims the names of the nodes or databases that its target was resolved to
 * @param beganNanos {@link System#nanoTime} just before it was done
 * @param inForceNanos the same, once it was in force on every victim
 * @param endedNanos the same, just before it was undone
 */
public record InjectedFault(
    Fault fault, List<String> victims, long beganNanos, long inForceNanos, long endedNanos) {}

package io.fencepost.harness.crew;

/** What a machine is willing to do for a benchmark. */
public record Offer(boolean sendsLoad, boolean hostsStores) {}

package io.fencepost.client;

/**
 * How an update ended well.
 *
 * @param version the update's own token; or, if it changed nothing, the version that it read, which
 *     was the latest at some moment during the call
 * @param changed false if the function returned {@link Change#none}
 */
public record Result(long version, boolean changed) {}

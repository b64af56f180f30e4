package io.fencepost.core.marks;

import io.fencepost.core.port.Marks;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * What a shard needs from its owner in order to keep marks.
 *
 * @param history the term of the last override that the owner knows of, or 0
 * @param leapAbove how many tokens a new history skips above that ceiling, if the owner knows of
 *     any
 */
public record Marking(Marks port, LongSupplier history, LongUnaryOperator leapAbove) {}

/**
 * Whether this node is fit to lead, and how long its time-outs must be. Both follow from what the
 * nodes measure of themselves and tell each other. {@link io.fencepost.node.fitness.Checkup}
 * belongs to the thread of the beats. The judgement has no thread and reads no clock.
 */
package io.fencepost.node.fitness;

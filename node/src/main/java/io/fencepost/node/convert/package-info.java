/**
 * Reads the files of the first engine, which kept a log for each replica, and turns them into the
 * node's one log. {@link io.fencepost.node.convert.Conversion} is the way in.
 */
package io.fencepost.node.convert;

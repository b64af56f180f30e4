/**
 * Converts between a part's fields and columns' values, and digests rows. It has no thread of its
 * own.
 */
package io.fencepost.targets.jdbc.values;

/**
 * Searches for the highest rate that a system holds. It runs one trial after the other, on its
 * caller's thread.
 */
package io.fencepost.harness.rate;

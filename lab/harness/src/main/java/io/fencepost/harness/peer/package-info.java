/**
 * What a benchmark needs of another system, to run the same workload on it. It has no thread of its
 * own.
 */
package io.fencepost.harness.peer;

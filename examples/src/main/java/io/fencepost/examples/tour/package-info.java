/**
 * Moves the example application onto a local cluster, step by step, and checks the result. The
 * steps run on the main thread.
 */
package io.fencepost.examples.tour;

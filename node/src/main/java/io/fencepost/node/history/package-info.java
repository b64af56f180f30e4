/**
 * Carries out an override of the restart guard, which begins a new history without the silent
 * nodes. It runs off the event loops, one override at a time.
 */
package io.fencepost.node.history;

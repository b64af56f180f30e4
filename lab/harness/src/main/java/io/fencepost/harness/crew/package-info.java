/**
 * Lets several machines send one benchmark's load, and agree on times and evidence. What waits for
 * another machine runs on the threads named crew.
 */
package io.fencepost.harness.crew;

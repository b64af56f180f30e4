/**
 * Writes through a cluster in the background, and then checks that the databases hold what was
 * saved.
 */
package io.fencepost.harness.audit;

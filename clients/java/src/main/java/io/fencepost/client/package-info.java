/**
 * The Java client. Each client's state belongs to one network thread, and an application's
 * functions and callbacks run on its executor.
 */
package io.fencepost.client;

/** The acts of the demonstration, which run in turn on the main thread against a local cluster. */
package io.fencepost.harness.demo;

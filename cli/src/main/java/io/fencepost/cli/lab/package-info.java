/**
 * The commands for benchmarks, demonstrations and fault tests, which a release leaves out. A
 * command runs on its process's main thread, and may block.
 */
package io.fencepost.cli.lab;

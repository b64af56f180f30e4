/**
 * The commands that verify a database, and settle parked or lost updates. A command runs on its
 * process's main thread, and may block.
 */
package io.fencepost.cli.repair;

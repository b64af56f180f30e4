/**
 * The commands that add, check, import, pause and remove databases. A command runs on its process's
 * main thread, and may block.
 */
package io.fencepost.cli.database;

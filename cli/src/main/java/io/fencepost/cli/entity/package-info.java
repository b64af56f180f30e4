/**
 * The commands that read and change one entity, through the Java client. A command runs on its
 * process's main thread, and may block.
 */
package io.fencepost.cli.entity;

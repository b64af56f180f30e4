/**
 * A node's configuration, folder, start and stop. It starts on the main thread, and changes of
 * membership run on the thread of that name.
 */
package io.fencepost.node;

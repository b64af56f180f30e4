/** Keeps the threads on an update's way on reserved cores. It runs on the thread named pinning. */
package io.fencepost.node.cores;

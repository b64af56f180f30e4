/** Counts requests, waits and syncs for status and metrics. Any thread may count. */
package io.fencepost.node.traffic;

/**
 * What the hosts of a node's logs share about splits and wanted replicas. It has no thread of its
 * own.
 */
package io.fencepost.node.log;

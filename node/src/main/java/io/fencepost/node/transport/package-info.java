/**
 * The network between the nodes' replicas: messages, liveness, and copies of snapshots.
 *
 * <p>A node sends only on connections that it has dialled, and listens only on those that it has
 * accepted. Each loop owns its own connections. One further thread owns the beats and all that is
 * known of the peers, and another the bulk. Two more read and write the files of copies.
 */
package io.fencepost.node.transport;

/**
 * Reads what it can from the folders of stopped nodes, for a restore without a backup. It runs on
 * the command's thread.
 */
package io.fencepost.node.salvage;

/**
 * Changes the charter: it grants operators' wishes, plans splits and moves, and drives them. The
 * rules are functions of the charter, and the driver has the thread named placement.
 */
package io.fencepost.node.placement;

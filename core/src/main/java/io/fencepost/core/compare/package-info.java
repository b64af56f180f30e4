/**
 * Works out what a database should hold, and plans the repair of a row that differs. It has no
 * thread of its own, and runs on the shard's.
 */
package io.fencepost.core.compare;

/**
 * Works out which updates of a database are tied to other entities', and so must keep their order.
 * It runs on the database's own threads.
 */
package io.fencepost.targets.jdbc.ties;

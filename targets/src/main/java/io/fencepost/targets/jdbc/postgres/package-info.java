/**
 * What is particular to PostgreSQL: its SQL, catalogue, types and driver. It blocks, on the
 * database's own threads.
 */
package io.fencepost.targets.jdbc.postgres;

/**
 * Delivers to PostgreSQL and MariaDB, and reads and checks their tables. It blocks, and so runs on
 * each database's own threads.
 */
package io.fencepost.targets.jdbc;

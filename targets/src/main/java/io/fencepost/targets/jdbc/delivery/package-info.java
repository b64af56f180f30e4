/**
 * Writes one batch in transactions, and judges what the database made of each update. It blocks, on
 * the database's own threads.
 */
package io.fencepost.targets.jdbc.delivery;

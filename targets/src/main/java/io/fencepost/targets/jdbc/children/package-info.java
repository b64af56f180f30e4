/**
 * Maps the lists in a part to the rows of child tables. Each column of such a table counts as one
 * more column of the entity's row, whose value is that column in all of the entity's children. So
 * the guard, the reading back, the comparisons and the ties of mapped columns hold for them
 * unchanged, and only the SQL is new. It runs on the thread of the call that has the connection.
 * See journal/child-rows.md.
 */
package io.fencepost.targets.jdbc.children;

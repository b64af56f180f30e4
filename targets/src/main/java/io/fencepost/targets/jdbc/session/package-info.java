/**
 * Each database's threads, connections and pipelines. A connection is used by one thread at a time.
 */
package io.fencepost.targets.jdbc.session;

/**
 * Private PostgreSQL and MariaDB servers, and certificates, for tests and benchmarks. Each call
 * blocks its caller's thread.
 */
package io.fencepost.testbed;

/**
 * Records what callers were told, and judges that against what the databases hold. Any thread may
 * record, and the check begins when the traffic has ended.
 */
package io.fencepost.harness.check;

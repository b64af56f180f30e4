/**
 * What a database must do to take deliveries, and the rules that every kind shares: the fence, its
 * owner and the marks. A target's calls return at once, and complete on its own threads.
 */
package io.fencepost.targets;

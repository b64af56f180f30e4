/** How commands find nodes and call them. Each call blocks its caller's thread. */
package io.fencepost.cli.calls;

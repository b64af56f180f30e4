/** The wording that the harness's programs share. It has no thread of its own. */
package io.fencepost.harness;

/** Tables, progress bars and questions on the terminal. It has no thread of its own. */
package io.fencepost.cli.text;

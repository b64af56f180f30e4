/** A small application that uses the Java client, to be copied. It blocks its caller's thread. */
package io.fencepost.examples;

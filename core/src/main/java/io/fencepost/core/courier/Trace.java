package io.fencepost.core.courier;

/** An experiment: one line for each batch. */
final class Trace {
  static synchronized void note(String kind, long... figures) {
    StringBuilder line = new StringBuilder(System.currentTimeMillis() + " " + kind);
    for (long figure : figures) {
      line.append(' ').append(figure);
    }
    try (java.io.FileWriter out = new java.io.FileWriter("/tmp/order-trace", true)) {
      out.write(line + "\n");
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }
}

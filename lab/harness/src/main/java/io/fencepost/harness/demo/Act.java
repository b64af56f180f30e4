package io.fencepost.harness.demo;

/** One part of the demo. It leaves every node and database running, as it found them. */
interface Act {
  String title();

  void play(Stage stage, Narrator narrator);
}

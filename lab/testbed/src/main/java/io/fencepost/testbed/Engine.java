package io.fencepost.testbed;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/** What differs between the kinds of server. */
interface Engine {
  /** Fills an empty folder with the database, its owner, and an administrator. */
  void install(ServerFolder folder, String adminPassword) throws IOException;

  List<String> command(ServerFolder folder, InetSocketAddress address, int memoryMegabytes);

  /** Ends the server and its children at once. */
  String stopSignal();

  /** Removes what a killed server leaves behind that a machine's restart would not. */
  default void tidy(ServerFolder folder) throws IOException {}
}

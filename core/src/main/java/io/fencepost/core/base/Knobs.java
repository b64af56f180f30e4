package io.fencepost.core.base;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** For trials only: values that a file changes while a node runs. */
public final class Knobs {
  public static volatile int gap = 500;
  public static volatile int turn;
  public static volatile int busy = 80;
  public static volatile int a;
  public static volatile int b;

  static {
    String file = System.getProperty("knobs");
    Thread thread =
        new Thread(
            () -> {
              while (file != null) {
                try (var in = Files.newInputStream(Path.of(file))) {
                  Properties all = new Properties();
                  all.load(in);
                  gap = Integer.parseInt(all.getProperty("gap", "500"));
                  turn = Integer.parseInt(all.getProperty("turn", "0"));
                  busy = Integer.parseInt(all.getProperty("busy", "80"));
                  a = Integer.parseInt(all.getProperty("a", "0"));
                  b = Integer.parseInt(all.getProperty("b", "0"));
                  Thread.sleep(200);
                } catch (Exception e) {
                  return;
                }
              }
            },
            "knobs");
    thread.setDaemon(true);
    thread.start();
  }

  private Knobs() {}
}

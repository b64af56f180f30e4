package io.fencepost.node.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;

/** Which build this is. The launcher and a release put its name on the class path. */
public final class Build {
  public static final String NAME = read();

  private Build() {}

  private static String read() {
    URL name = Build.class.getResource("/fencepost-build");
    try {
      return name == null ? "unpackaged" : Resources.toString(name, UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.fencepost.node;

import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Makes the nodes that a test runs in its own process use our own engine. */
public final class OwnEngine implements BeforeEachCallback, AfterEachCallback {
  private static final String PROPERTY = "fencepost.engine";

  @Override
  public void beforeEach(ExtensionContext context) {
    System.setProperty(PROPERTY, "own");
  }

  @Override
  public void afterEach(ExtensionContext context) {
    System.clearProperty(PROPERTY);
  }
}

package io.fencepost.node.compare;

/** A failure that no later try can mend, unless an operator changes something. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  Refused(String why) {
    super(why);
  }

  static Refused otherVersion() {
    return new Refused(
        "Nothing was changed. Use the `fencepost` command of the nodes' own version.");
  }
}

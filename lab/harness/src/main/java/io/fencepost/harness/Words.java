package io.fencepost.harness;

/** For the sentences that commands print. */
public final class Words {
  private Words() {}

  /** "1 node" or "3 nodes". The noun must be one whose plural adds an s. */
  public static String count(long number, String noun) {
    return "%,d %s%s".formatted(number, noun, number == 1 ? "" : "s");
  }
}

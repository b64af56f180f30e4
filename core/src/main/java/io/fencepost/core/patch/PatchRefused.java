package io.fencepost.core.patch;

import io.fencepost.protocol.Code;

/** Why a part's operations cannot be carried out. It never quotes a value. */
public final class PatchRefused extends Exception {
  private static final long serialVersionUID = 1L;

  private final Code code;

  PatchRefused(Code code, String why) {
    super(why, null, false, false);
    this.code = code;
  }

  public Code code() {
    return code;
  }

  public String detailFor(String database) {
    return "The patch for '" + database + "' was refused: " + getMessage() + ".";
  }
}

package io.fencepost.harness.check;

import java.util.Locale;

/** The ways in which a history can break a promise. {@code workloads/README.md} explains each. */
public enum Rule {
  LOST_UPDATE,
  STALE_VIEW,
  UNSAVED_VIEW,
  WRONG_PARTS,
  TOKEN_REPEATED,
  TOKEN_FELL,
  NOT_FENCED,
  MISSING_WRITE,
  PARTIAL_WRITE,
  REFUSED_WRITE_APPLIED,
  APPLIED_TWICE,
  OUT_OF_ORDER,
  WRONG_TOKEN,
  NEVER_SENT,
  STORE_DISAGREES,
  NOT_DRAINED,
  HEALTHY_DATABASE_DELAYED,
  LAG_MISREPORTED,
  TOO_MANY_FAILURES,
  LIMIT_MISSED,
  STOPPED_BY_ITSELF;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package io.fencepost.targets;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Finding.Level;

/** What {@link Target#check} reports. */
public final class Findings {
  private Findings() {}

  public static Finding good(String subject, String detail) {
    return of(Level.GOOD, subject, detail);
  }

  public static Finding warning(String subject, String detail) {
    return of(Level.WARNING, subject, detail);
  }

  public static Finding problem(String subject, String detail) {
    return of(Level.PROBLEM, subject, detail);
  }

  private static Finding of(Level level, String subject, String detail) {
    return Finding.newBuilder().setLevel(level).setSubject(subject).setDetail(detail).build();
  }
}

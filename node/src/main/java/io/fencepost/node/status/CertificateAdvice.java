package io.fencepost.node.status;

import io.fencepost.protocol.CertificateReport;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.tls.Expiries;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Tells of certificates that end soon. Open connections outlast them, so nothing else would. */
public final class CertificateAdvice {
  private static final Duration WARNING = Duration.ofDays(30);
  private static final Duration ALARM = Duration.ofDays(7);

  private CertificateAdvice() {}

  public static CertificateReport report(Expiries expiries, Instant now) {
    CertificateReport.Builder report =
        CertificateReport.newBuilder()
            .setOwnSeconds(Duration.between(now, expiries.own()).toSeconds());
    expiries
        .firstCaller()
        .ifPresent(
            caller ->
                report
                    .setCaller(caller.name())
                    .setCallerSeconds(Duration.between(now, caller.until()).toSeconds()));
    return report.build();
  }

  static void check(NodeReport node, StatusAdvice findings) {
    CertificateReport report = node.getCertificates();
    if (node.hasCertificates()) {
      check(node.getName() + " or of its CA", report.getOwnSeconds(), findings);
    }
    if (report.hasCallerSeconds()) {
      check("the caller " + report.getCaller(), report.getCallerSeconds(), findings);
    }
  }

  private static void check(String holder, long secondsLeft, StatusAdvice findings) {
    Duration left = Duration.ofSeconds(secondsLeft);
    String when =
        left.isNegative()
            ? "has expired"
            : "expires within " + (left.toDays() == 0 ? "a day" : (left.toDays() + 1) + " days");
    String finding =
        "The certificate of %s %s. An expired one makes no new connection, so replace the files and restart their holder. See docs/security.md."
            .formatted(holder, when);
    List<String> kind = left.compareTo(ALARM) < 0 ? findings.alarms() : findings.warnings();
    if (left.compareTo(WARNING) < 0 && !kind.contains(finding)) {
      kind.add(finding);
    }
  }
}

package io.fencepost.protocol.tls;

import io.fencepost.protocol.Sender;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Whom a certificate names, and for how long. */
public record Bearer(String name, Role role, Instant until) {
  /** The other end, once the handshake has ended. Empty if it has proved nothing. */
  public static Optional<Bearer> of(SSLSession session) {
    try {
      X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
      // A handshake that resumes an earlier session does not look at the dates again.
      certificate.checkValidity();
      return Optional.of(of(certificate));
    } catch (SSLPeerUnverifiedException | CertificateException unproved) {
      return Optional.empty();
    }
  }

  public Sender asSender() {
    return Sender.newBuilder().setName(name).setRole(Sender.Role.valueOf(role.name())).build();
  }

  static Bearer of(X509Certificate certificate) throws CertificateException {
    List<String> units = values(certificate, "OU");
    List<Role> roles =
        Stream.of(Role.values()).filter(role -> units.contains(role.toString())).toList();
    if (roles.size() != 1) {
      throw new CertificateException(
          "The certificate's subject must name one role: OU=application, OU=operator or OU=node");
    }
    return new Bearer(
        String.join(" ", values(certificate, "CN")), roles.get(0), Expiries.endOf(certificate));
  }

  private static List<String> values(X509Certificate certificate, String type)
      throws CertificateException {
    List<String> values = new ArrayList<>();
    try {
      for (Rdn part : new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
        // One part may have several, as in OU=node+OU=operator.
        Attribute found = part.toAttributes().get(type);
        for (int i = 0; found != null && i < found.size(); i++) {
          values.add(found.get(i).toString());
        }
      }
    } catch (NamingException malformed) {
      throw new CertificateException(malformed);
    }
    return values;
  }
}

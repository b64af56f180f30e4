package io.fencepost.protocol.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads certificates and keys as {@code openssl} writes them. */
final class Pem {
  private static final Pattern KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

  private Pem() {}

  static X509Certificate[] certificates(Path file) throws IOException, CertificateException {
    try (InputStream in = Files.newInputStream(file)) {
      X509Certificate[] all =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      if (all.length == 0) {
        throw new CertificateException("The file is empty");
      }
      return all;
    } catch (CertificateException malformed) {
      throw new CertificateException(
          file.getFileName()
              + " holds no certificate that can be read. Save it as PEM, in ASCII and without a byte order mark",
          malformed);
    }
  }

  static PrivateKey keyOf(X509Certificate certificate, Path file)
      throws IOException, GeneralSecurityException {
    String algorithm = certificate.getPublicKey().getAlgorithm();
    Matcher text = KEY.matcher(Files.readString(file, ISO_8859_1));
    if (!text.find() || !(algorithm.equals("EC") || algorithm.equals("RSA"))) {
      throw new KeyException(
          file.getFileName() + " must hold an EC or RSA key in PKCS #8, without a password");
    }
    byte[] encoded = Base64.getMimeDecoder().decode(text.group(1));
    PrivateKey key =
        KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    Signature proof =
        Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    proof.initSign(key);
    byte[] signed = proof.sign();
    proof.initVerify(certificate.getPublicKey());
    if (!proof.verify(signed)) {
      throw new KeyException(file.getFileName() + " is not the key of the certificate");
    }
    return key;
  }
}

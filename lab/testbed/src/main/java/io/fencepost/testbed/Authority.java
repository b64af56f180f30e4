package io.fencepost.testbed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import javax.security.auth.x500.X500Principal;

/**
 * A throwaway CA for local clusters and tests. Its key is never written down. It lays out RFC
 * 5280's few fields itself, because the JDK can issue a certificate only through keytool, which
 * takes seconds for each.
 */
public final class Authority {
  private static final String NAME = "CN=Fencepost local CA";
  private static final Duration LIFE = Duration.ofDays(3650);
  private static final byte[] VERSION_3 = hex("a003020102");
  private static final byte[] ECDSA_WITH_SHA256 = hex("300a06082a8648ce3d040302");
  private static final byte[] IS_A_CA = hex("300f0603551d130101ff040530030101ff");
  private static final byte[] IS_NO_SERVER = hex("30130603551d25040c300a06082b06010505070302");
  private static final byte[] ALTERNATIVE_NAMES = hex("0603551d11");
  private static final int INTEGER = 0x02;
  private static final int BITS = 0x03;
  private static final int OCTETS = 0x04;
  private static final int SHORT_TIME = 0x17;
  private static final int LONG_TIME = 0x18;
  private static final int SEQUENCE = 0x30;
  private static final int IP_ADDRESS = 0x87;
  private static final int EXTENSIONS = 0xa3;

  private final KeyPair own = newKeys();
  private final byte[] certificate = sign(NAME, own, Instant.now().plus(LIFE), IS_A_CA);

  /** Fills that folder for one party on 127.0.0.1, and returns it. */
  public Path issue(Path folder, String role) {
    return issueUntil(folder, role, Instant.now().plus(LIFE));
  }

  public Path issueUntil(Path folder, String role, Instant until) {
    return issue(folder, "CN=local-" + role + ",OU=" + role, "127.0.0.1", until);
  }

  /** One that no caller takes for a server's, not even those that do not look at the role. */
  public Path issueForCalling(Path folder, String role) {
    return fill(folder, "CN=local-" + role + ",OU=" + role, Instant.now().plus(LIFE), IS_NO_SERVER);
  }

  /** A node's, which was good until a minute ago. */
  public Path issueExpired(Path folder) {
    return issue(folder, "CN=old,OU=node", "127.0.0.1", Instant.now().minusSeconds(60));
  }

  /** A node's, from another CA of the same name, for a party that trusts this one. */
  public Path issueForged(Path folder) {
    new Authority().issue(folder, "node");
    try {
      write(folder.resolve("ca.pem"), "CERTIFICATE", certificate);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return folder;
  }

  /** A node's, for a host that is not this one. */
  public Path issueForElsewhere(Path folder) {
    return issue(folder, "CN=far,OU=node", "192.0.2.1", Instant.now().plus(LIFE));
  }

  private Path issue(Path folder, String subject, String host, Instant until) {
    try {
      byte[] name = field(IP_ADDRESS, InetAddress.getByName(host).getAddress());
      byte[] names = field(SEQUENCE, ALTERNATIVE_NAMES, field(OCTETS, field(SEQUENCE, name)));
      return fill(folder, subject, until, names);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path fill(Path folder, String subject, Instant until, byte[] extension) {
    try {
      KeyPair keys = newKeys();
      Files.createDirectories(folder);
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      write(folder.resolve("ca.pem"), "CERTIFICATE", certificate);
      write(
          folder.resolve("certificate.pem"), "CERTIFICATE", sign(subject, keys, until, extension));
      write(folder.resolve("key.pem"), "PRIVATE KEY", keys.getPrivate().getEncoded());
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] sign(String subject, KeyPair keys, Instant until, byte[] extension) {
    byte[] body =
        field(
            SEQUENCE,
            VERSION_3,
            field(INTEGER, new BigInteger(120, new SecureRandom()).toByteArray()),
            ECDSA_WITH_SHA256,
            new X500Principal(NAME).getEncoded(),
            field(SEQUENCE, time(Instant.EPOCH), time(until)),
            new X500Principal(subject).getEncoded(),
            keys.getPublic().getEncoded(),
            field(EXTENSIONS, field(SEQUENCE, extension)));
    try {
      Signature signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(own.getPrivate());
      signature.update(body);
      return field(SEQUENCE, body, ECDSA_WITH_SHA256, field(BITS, new byte[1], signature.sign()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] time(Instant instant) {
    var utc = instant.atOffset(ZoneOffset.UTC);
    boolean isShort = utc.getYear() < 2050;
    String pattern = (isShort ? "yy" : "yyyy") + "MMddHHmmss'Z'";
    String text = DateTimeFormatter.ofPattern(pattern, Locale.ROOT).format(utc);
    return field(isShort ? SHORT_TIME : LONG_TIME, text.getBytes(US_ASCII));
  }

  /** In DER, of under 64 KiB. */
  private static byte[] field(int tag, byte[]... parts) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (byte[] part : parts) {
      content.writeBytes(part);
    }
    ByteArrayOutputStream field = new ByteArrayOutputStream();
    field.write(tag);
    if (content.size() > 0xff) {
      field.write(0x82);
      field.write(content.size() >> 8);
    } else if (content.size() > 0x7f) {
      field.write(0x81);
    }
    field.write(content.size());
    field.writeBytes(content.toByteArray());
    return field.toByteArray();
  }

  private static void write(Path file, String kind, byte[] der) throws IOException {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    Files.writeString(
        file, "-----BEGIN " + kind + "-----\n" + lines + "\n-----END " + kind + "-----\n");
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }
}

// Reads every update of a stream in spans, and prints totals each second. reader_jni.c is its native part.
// Usage: java -Djava.library.path=. Reader.java STREAM SECONDS

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

public final class Reader {
  // The layout of FurlongDeliveredUpdate, which reader_jni.c asserts.
  private static final int UPDATE_SIZE = 64, KIND_OFFSET = 4, TRADE_SIZE_OFFSET = 24, KIND_TRADE = 2;

  private final ByteBuffer updates = ByteBuffer.allocateDirect(256 * UPDATE_SIZE).order(ByteOrder.nativeOrder());
  private long updateCount, freshCount, shareCount, gapCount;

  private static native long open(String stream);
  private static native void close(long subscriber);
  private static native long getTimeNs();
  // Waits for at most 100 ms, and then calls onUpdates and onGap for everything that is pending.
  private native void poll(long subscriber, ByteBuffer updates);

  private void onUpdates(int count, long freshUntilNs) {
    for (int offset = 0; offset < count * UPDATE_SIZE; offset += UPDATE_SIZE) {
      if (updates.get(offset + KIND_OFFSET) == KIND_TRADE) shareCount += updates.getLong(offset + TRADE_SIZE_OFFSET);
    }
    updateCount += count;
    if (getTimeNs() <= freshUntilNs) freshCount += count;  // Act on prices only under this condition.
  }

  private void onGap() { ++gapCount; }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: Reader STREAM SECONDS");
      System.exit(2);
    }
    System.loadLibrary("reader_jni");
    final Reader reader = new Reader();
    final long subscriber = open(arguments[0]);
    for (int second = Integer.parseInt(arguments[1]); second > 0; --second) {
      reader.updateCount = reader.freshCount = reader.shareCount = reader.gapCount = 0;
      for (final long endNs = getTimeNs() + 1_000_000_000; getTimeNs() < endNs;) reader.poll(subscriber, reader.updates);
      // Formatting loads classes for many milliseconds at its first use; appending does not.
      System.out.println(new StringBuilder("updates=").append(reader.updateCount).append(" fresh=")
          .append(reader.freshCount).append(" shares=").append(reader.shareCount).append(" gaps=")
          .append(reader.gapCount));
    }
    close(subscriber);
  }
}

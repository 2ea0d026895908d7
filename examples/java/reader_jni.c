// The native methods of Reader.java.

#include <furlong/furlong.h>
#include <jni.h>
#include <string.h>

_Static_assert(sizeof(FurlongDeliveredUpdate) == 64 && offsetof(FurlongDeliveredUpdate, update.kind) == 4 &&
                   offsetof(FurlongDeliveredUpdate, update.trade.size) == 24 && FURLONG_KIND_TRADE == 2,
               "Reader.java has other constants");

typedef struct Poll {
  JNIEnv* env;
  jobject reader;
  FurlongDeliveredUpdate* buffer;
  size_t buffer_capacity;
} Poll;

static jmethodID on_updates_method;
static jmethodID on_gap_method;

// After an exception in a callback, the rest of the poll is dropped, and Reader.poll throws it.
static void forward_updates(void* context, const FurlongUpdateSpan* span) {
  const Poll* poll = context;
  JNIEnv* env = poll->env;
  for (size_t index = 0; index < span->update_count && !(*env)->ExceptionCheck(env); index += poll->buffer_capacity) {
    const size_t remaining_count = span->update_count - index;
    const size_t count = remaining_count < poll->buffer_capacity ? remaining_count : poll->buffer_capacity;
    memcpy(poll->buffer, span->updates + index, count * sizeof(*span->updates));
    (*env)->CallVoidMethod(env, poll->reader, on_updates_method, (jint)count, (jlong)span->fresh_until_ns);
  }
}

static void forward_gap(void* context, const FurlongGap* gap) {
  (void)gap;
  const Poll* poll = context;
  if (!(*poll->env)->ExceptionCheck(poll->env)) (*poll->env)->CallVoidMethod(poll->env, poll->reader, on_gap_method);
}

JNIEXPORT jlong JNICALL Java_Reader_open(JNIEnv* env, jclass type, jstring stream) {
  on_updates_method = (*env)->GetMethodID(env, type, "onUpdates", "(IJ)V");
  on_gap_method = (*env)->GetMethodID(env, type, "onGap", "()V");
  const FurlongSubscriberOptions options = {.struct_size = sizeof(options),
                                            .handler_size = sizeof(FurlongHandler),
                                            .stream = (*env)->GetStringUTFChars(env, stream, NULL),
                                            .updates_only = true};
  FurlongError error;
  FurlongSubscriber* subscriber = furlong_subscriber_open(&options, &error);
  (*env)->ReleaseStringUTFChars(env, stream, options.stream);
  if (subscriber == NULL) (*env)->ThrowNew(env, (*env)->FindClass(env, "java/lang/RuntimeException"), error.message);
  return (jlong)subscriber;
}

JNIEXPORT void JNICALL Java_Reader_poll(JNIEnv* env, jobject reader, jlong subscriber, jobject updates) {
  Poll poll = {env, reader, (*env)->GetDirectBufferAddress(env, updates),
               (size_t)(*env)->GetDirectBufferCapacity(env, updates) / sizeof(FurlongDeliveredUpdate)};
  const FurlongHandler handler = {.context = &poll, .on_gap = forward_gap, .on_updates = forward_updates};
  furlong_subscriber_wait((FurlongSubscriber*)subscriber, 100000000);
  furlong_subscriber_poll_pending((FurlongSubscriber*)subscriber, &handler);
}

JNIEXPORT void JNICALL Java_Reader_close(JNIEnv* env, jclass type, jlong subscriber) {
  (void)env, (void)type;
  furlong_subscriber_close((FurlongSubscriber*)subscriber);
}

JNIEXPORT jlong JNICALL Java_Reader_getTimeNs(JNIEnv* env, jclass type) {
  (void)env, (void)type;
  return furlong_get_time_ns();
}

/* Continuation: epoch_transition.cpp, feed_floor.cpp and publisher_core.cpp of src/protocol.

   Every epoch keeps publishing for ever, so any number of publishers think that they are active. Each has its own feed
   gaps, so every record has two possible contents. One host is observed. Any datagram of any epoch may
   reach it any number of times or never, so it can be ahead of or behind each standby, and can miss whole epochs.

   The invariant is that the host's segment is a prefix of what the segment's epoch published. A standby is such a host,
   so by induction a takeover may continue any prefix of any earlier epoch. That covers late standbys, back-to-back
   failovers and several standbys that continue the same epoch.

   -DBUG=NAME plants a bug that the search must find. test_spin_models.py runs the searches. */

mtype = { NONE, AHEAD_WITHOUT_COMPARISON, CONTINUES_ANY_EPOCH, IGNORES_OWN_CHAIN, IGNORES_FOLLOWED_CHAIN,
          STAYS_IN_ABANDONED_EPOCH, KEEPS_OLD_WINDOW, NO_FEED_FLOOR };
#ifndef BUG
#define BUG NONE
#endif
#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#ifndef SEQUENCE_COUNT
#define SEQUENCE_COUNT 2
#endif

/* The content of a record. */
#define NO_RECORD 0
#define FEED_UPDATE 1
#define FEED_GAP 2

/* Epochs count from 1, and sequences from 0. */
byte epoch_count;
byte records[(EPOCH_COUNT + 1) * SEQUENCE_COUNT]; /* Sent by the epoch's publisher. */
byte active_end[EPOCH_COUNT + 1];                 /* The publisher's own next sequence. */
byte previous_of[EPOCH_COUNT + 1];                /* Continuation::previous_epoch, */
byte first_of[EPOCH_COUNT + 1];                   /* and first_sequence. */
#define RECORD(epoch, sequence) records[(epoch) * SEQUENCE_COUNT + (sequence)]

#define UNDECIDED 0
#define REPAIR 1
#define SNAPSHOT 2
#define SYNCHRONIZED 3

byte followed; /* Receiver::epoch_ */
byte method;   /* EpochTransition::method_ */
bit can_repair;
byte reconciled_end; /* EpochTransition::next_sequence_ */
byte entry_sequence;
byte window[SEQUENCE_COUNT];
byte installed; /* The segment's epoch, */
byte segment[SEQUENCE_COUNT];
byte segment_end; /* and its next sequence. */

#define MIN(left, right) (left < right -> left : right)
#define MAX(left, right) (left > right -> left : right)

inline choose_up_to(variable, limit) {
  do
  :: variable < limit -> variable++
  :: break
  od
}

/* A next sequence that a segment in `epoch` can have. */
inline choose_prefix() {
  do
  :: sequence < SEQUENCE_COUNT && RECORD(epoch, sequence) != NO_RECORD -> sequence++
  :: break
  od
}

inline send_record(content) {
  /* No (epoch, sequence) has two contents. */
  assert(RECORD(epoch, sequence) == NO_RECORD || RECORD(epoch, sequence) == content);
  RECORD(epoch, sequence) = content
}

/* Epoch 0 stands for a standby that cannot continue, and starts with a table of its own. */
inline take_over() {
  choose_prefix();
  epoch_count++;
  previous_of[epoch_count] = epoch;
  first_of[epoch_count] = sequence;
  active_end[epoch_count] = sequence;
  for (index : 0 .. sequence - 1) { RECORD(epoch_count, index) = RECORD(epoch, index) }
}

inline publish() {
  sequence = active_end[epoch];
  if
  :: send_record(FEED_UPDATE)
  :: send_record(FEED_GAP)
  fi;
  active_end[epoch]++
}

inline follow() {
  if
  :: epoch > followed ->
     followed = epoch; method = UNDECIDED; can_repair = (installed != 0); reconciled_end = 0; entry_sequence = 0;
     for (index : 0 .. SEQUENCE_COUNT - 1) { window[index] = (BUG == KEEPS_OLD_WINDOW -> window[index] : NO_RECORD) }
  :: else
  fi
}

/* EpochTransition::plan_repair. It walks back from both epochs to the last one that they have in common. */
inline decide_method() {
  reconciled_end = segment_end;
  index = installed;
  do
  :: index > epoch ->
     reconciled_end = (BUG == IGNORES_OWN_CHAIN -> reconciled_end : MIN(reconciled_end, first_of[index]));
     index = previous_of[index]
  :: index < epoch ->
     if
     :: BUG == AHEAD_WITHOUT_COMPARISON || (BUG == IGNORES_FOLLOWED_CHAIN && epoch != followed)
     :: else -> reconciled_end = MIN(reconciled_end, first_of[epoch])
     fi;
     epoch = (BUG == CONTINUES_ANY_EPOCH -> index : previous_of[epoch])
  :: else -> break
  od;
  entry_sequence = MAX(segment_end, first_of[followed]);
  method = (can_repair && epoch != 0 -> REPAIR : SNAPSHOT)
}

inline enter_skipped_epoch() {
  epoch = followed;
  do
  :: segment_end < first_of[epoch] && previous_of[epoch] >= installed -> epoch = previous_of[epoch]
  :: else -> break
  od;
  installed = (BUG == STAYS_IN_ABANDONED_EPOCH -> installed : epoch)
}

inline append_held_record() {
  segment[segment_end] = window[segment_end];
  segment_end++
}

/* EpochTransition::reconcile_updates, then Receiver::write_in_order. */
inline release_window() {
  do
  :: method == REPAIR && reconciled_end == entry_sequence -> installed = followed; method = SYNCHRONIZED
  :: method == REPAIR && reconciled_end < entry_sequence && window[reconciled_end] != NO_RECORD ->
     if
     :: reconciled_end == segment_end -> enter_skipped_epoch(); append_held_record()
     :: reconciled_end < segment_end && segment[reconciled_end] != window[reconciled_end] ->
        can_repair = false; method = UNDECIDED
     :: else
     fi;
     reconciled_end++
  :: method == SYNCHRONIZED && segment_end < SEQUENCE_COUNT && window[segment_end] != NO_RECORD -> append_held_record()
  :: else -> break
  od
}

inline install_snapshot() {
  assert(sequence >= segment_end); /* The state never goes back. */
  for (index : 0 .. sequence - 1) { segment[index] = RECORD(epoch, index) }
  segment_end = sequence;
  installed = epoch;
  method = SYNCHRONIZED
}

inline receive_datagram() {
  follow();
  if
  :: method == UNDECIDED -> decide_method()
  :: choose_up_to(sequence, SEQUENCE_COUNT - 1);
     window[sequence] = (window[sequence] == NO_RECORD -> RECORD(epoch, sequence) : window[sequence])
  :: method == SNAPSHOT ->
     choose_prefix();
     if
     :: sequence >= segment_end || BUG == NO_FEED_FLOOR -> install_snapshot()
     :: else
     fi
  :: method != UNDECIDED -> method = SNAPSHOT /* A server refuses a repair. */
  fi;
  release_window()
}

inline check_segment() {
  for (index : 0 .. segment_end - 1) {
    assert(segment[index] == RECORD(installed, index));
    /* The rest merges equivalent states. */
    window[index] = (method == SYNCHRONIZED -> NO_RECORD : window[index])
  }
  if
  :: method != REPAIR -> reconciled_end = 0; entry_sequence = 0
  :: else
  fi;
  can_repair = can_repair && method == UNDECIDED
}

init {
  byte epoch, sequence, index;
  do
  :: atomic {
       true;
       choose_up_to(epoch, epoch_count);
       if
       :: epoch_count < EPOCH_COUNT -> take_over()
       :: epoch != 0 && active_end[epoch] < SEQUENCE_COUNT -> publish()
       :: epoch != 0 && epoch >= followed -> receive_datagram()
       :: else
       fi;
       check_segment();
       epoch = 0; sequence = 0; index = 0
     }
  od
}

/* The epoch protocol: publisher_core.cpp, takeover_policy.cpp, receiver.cpp and recovery_server.cpp of src/protocol.

   Hosts 0 and 1 run a publisher and a recovery server. Host 2 runs a receiver, and a recovery server or none.

   In the first phase anything can happen. Any datagram that an epoch could ever have caused may arrive at any host, any
   number of times or never, which covers loss, reordering, duplication, partitions and pauses. Writers restart with
   their segment or an empty one, standbys take over at any moment, and the wall clock returns any value.

   In the second phase faults have stopped. Some processes stay dead, datagrams arrive in any order, and a takeover
   timeout expires only when no datagram is left that would change anything. That phase must end, after a bounded
   number of takeovers, with one active publisher that all live hosts follow.

   -DBUG=NAME plants a bug that the search must find. test_spin_models.py runs the searches. */

mtype = { NONE, NO_INCARNATION, ACCEPTS_OLD_EPOCH, ACCEPTS_OLD_SNAPSHOT, RESTART_IGNORES_SEGMENT,
          COUNTER_IGNORES_HEARD_EPOCHS, NO_STEP_DOWN, NO_FENCING_THROUGH_SERVERS, NO_DELIVERY_CHECK };
#ifndef BUG
#define BUG NONE
#endif
#ifndef FAULTY_TERM_COUNT
#define FAULTY_TERM_COUNT 2 /* Takeovers in the first phase. */
#endif
#ifndef LAST_SEQUENCE
#define LAST_SEQUENCE 0 /* Updates in each epoch. */
#endif
#ifndef CHECKS_CONVERGENCE
#define CHECKS_CONVERGENCE 1
#endif
#define MAX_STABLE_TAKEOVERS 4
#define HOST_COUNT 3
#define TERM_CAPACITY (FAULTY_TERM_COUNT + MAX_STABLE_TAKEOVERS + 1)

/* A term is one takeover, numbered from 1, and stands for the content that it publishes. Hosts see only its epoch,
   which is 16 * counter + incarnation. Term 0 is no epoch. */
byte term_count;
byte epoch_of[TERM_CAPACITY];
byte last_sequence_of[TERM_CAPACITY];

byte followed[HOST_COUNT];  /* Receiver::epoch_ */
byte installed[HOST_COUNT]; /* The segment's epoch, */
byte sequence[HOST_COUNT];  /* and its last sequence. */
bit has_table[HOST_COUNT];
bit is_synchronized[HOST_COUNT];
bit is_active[HOST_COUNT];
byte highest[HOST_COUNT];        /* PublisherCore::highest_epoch_ */
byte server_highest[HOST_COUNT]; /* RecoveryServer::highest_epoch_ */
bit is_writer_up[HOST_COUNT];
bit is_server_up[HOST_COUNT];
byte stable_takeover_count;

#define IS_PUBLISHER(host) (host < 2)
#define IS_ABOVE(left, right) (epoch_of[left] > epoch_of[right])
#define MAX_TERM(left, right) (IS_ABOVE(left, right) -> left : right)
#define SERVED(host) (has_table[host] -> installed[host] : 0)
#define IS_STANDBY(host) (IS_PUBLISHER(host) && is_writer_up[host] && !is_active[host])

inline follow(host, new_term) {
  if
  :: IS_ABOVE(new_term, followed[host]) -> followed[host] = new_term; is_synchronized[host] = false
  :: else
  fi
}

inline install(host, new_term, new_sequence) {
  /* A segment never goes back. */
  assert(IS_ABOVE(new_term, installed[host]) || (new_term == installed[host] && new_sequence >= sequence[host]));
  installed[host] = new_term;
  sequence[host] = new_sequence;
  has_table[host] = true
}

/* PublisherCore::on_status, and Receiver::on_status for a host that is not active. */
inline receive_status(host, served_term, highest_term) {
  if
  :: IS_PUBLISHER(host) -> highest[host] = MAX_TERM(MAX_TERM(served_term, highest_term), highest[host])
  :: else
  fi;
  if
  :: !is_active[host] -> follow(host, served_term)
  :: is_active[host] && IS_ABOVE(highest[host], installed[host]) && BUG != NO_STEP_DOWN ->
     is_active[host] = false; follow(host, highest[host])
  :: else
  fi
}

inline receive_update(host, sent_term, sent_sequence) {
  follow(host, sent_term);
  if
  :: is_synchronized[host] && sent_sequence == sequence[host] + 1 &&
     (epoch_of[sent_term] == epoch_of[followed[host]] || BUG == ACCEPTS_OLD_EPOCH) ->
     assert(sent_term == installed[host]); /* The content belongs to the number that it gets. */
     sequence[host]++
  :: else
  fi
}

inline receive_snapshot(host, sent_term, sent_sequence) {
  follow(host, sent_term);
  if
  :: !is_synchronized[host] && epoch_of[sent_term] == epoch_of[followed[host]] &&
     (epoch_of[installed[host]] != epoch_of[sent_term] || sent_sequence >= sequence[host] + has_table[host] ||
      BUG == ACCEPTS_OLD_SNAPSHOT) ->
     install(host, sent_term, sent_sequence); is_synchronized[host] = true
  :: else
  fi
}

/* PublisherCore::start_epoch. A random incarnation is below or above those that its counter already has. */
inline take_over(host) {
  term = (BUG == COUNTER_IGNORES_HEARD_EPOCHS -> installed[host] : MAX_TERM(highest[host], followed[host]));
  counter = epoch_of[term] / 16 + 1;
  if
  :: counter < 2 -> counter = 2 /* The wall clock is ahead. */
  :: true                       /* It has stepped back. */
  fi;
  term_count++;
  epoch_of[term_count] = 16 * counter + 8;
  for (term : 1 .. term_count - 1) {
    if
    :: epoch_of[term] == epoch_of[term_count] && BUG != NO_INCARNATION ->
       if
       :: epoch_of[term_count] = 16 * counter + 8 - term_count
       :: epoch_of[term_count] = 16 * counter + 8 + term_count
       fi
    :: else
    fi
  }
  install(host, term_count, 0);
  highest[host] = term_count;
  is_active[host] = true;
  /* Neither is read before the next step-down, which sets both. */
  followed[host] = term_count;
  is_synchronized[host] = false
}

inline publish(host) {
  sequence[host]++;
  last_sequence_of[installed[host]] = sequence[host];
  for (term : 1 .. term_count) {
    /* No (epoch, sequence) has two contents. */
    assert(term == installed[host] || epoch_of[term] != epoch_of[installed[host]] ||
           last_sequence_of[term] < sequence[host])
  }
}

inline restart_writer(host) {
  if
  :: installed[host] = 0; sequence[host] = 0
  :: true
  fi;
  followed[host] = (BUG == RESTART_IGNORES_SEGMENT -> 0 : installed[host]);
  has_table[host] = false;
  is_synchronized[host] = false;
  is_active[host] = false;
  highest[host] = 0
}

inline choose_up_to(variable, limit) {
  do
  :: variable < limit -> variable++
  :: break
  od
}

inline run_faulty_step() {
  /* Host 2 affects no other host in this phase, and a standby does all that it does. */
  choose_up_to(this_host, 1 + CHECKS_CONVERGENCE);
  if
  :: restart_writer(this_host)
  :: IS_STANDBY(this_host) && term_count < FAULTY_TERM_COUNT -> take_over(this_host)
  :: is_active[this_host] && sequence[this_host] < LAST_SEQUENCE -> publish(this_host)
  :: choose_up_to(term, term_count);
     if
     :: true -> receive_status(this_host, term, 0)
     :: true -> receive_status(this_host, 0, term)
     :: !is_active[this_host] && term != 0 ->
        choose_up_to(counter, last_sequence_of[term]);
        if
        :: true -> receive_update(this_host, term, counter)
        :: true -> receive_snapshot(this_host, term, counter)
        fi
     fi
  fi;
  /* Only the maximum of the two is ever read, so this merges equivalent states. */
  highest[this_host] = (IS_PUBLISHER(this_host) -> MAX_TERM(followed[this_host], highest[this_host]) : 0);
  this_host = 0; term = 0; counter = 0
}

/* One publisher's host is whole; by symmetry it is host 0. Any one server can remember any epoch. */
inline stop_faults() {
  is_server_up[0] = true;
  choose_up_to(is_server_up[1], 1);
  choose_up_to(is_server_up[2], 1);
  if
  :: is_writer_up[1] = false; is_active[1] = false; is_synchronized[1] = false; followed[1] = 0; highest[1] = 0
  :: true
  fi;
  choose_up_to(this_host, HOST_COUNT - 1);
  choose_up_to(server_highest[this_host], is_server_up[this_host] * term_count);
  this_host = 0
}

/* Each condition holds only while its datagram would change something, so `timeout` means that none is left. */
#define ANNOUNCED(server) MAX_TERM(SERVED(server), server_highest[server])
#define PROBE_IS_NEWS(from, to) \
  (from != to && is_writer_up[from] && !is_active[from] && is_server_up[to] && \
   IS_ABOVE(followed[from], ANNOUNCED(to)) && BUG != NO_FENCING_THROUGH_SERVERS)
#define STATUS_IS_NEWS(to, served_term, highest_term) \
  (is_writer_up[to] && ((IS_PUBLISHER(to) && IS_ABOVE(highest_term, highest[to])) || \
                        (!is_active[to] && IS_ABOVE(served_term, followed[to]))))
#define HAS_SNAPSHOT_FOR(from, to) \
  (from != to && is_server_up[from] && is_writer_up[to] && !is_active[to] && !is_synchronized[to] && \
   followed[to] != 0 && SERVED(from) == followed[to])

#define EXCHANGE(from, to) \
  :: d_step { is_active[from] && STATUS_IS_NEWS(to, installed[from], installed[from]) -> \
              receive_status(to, installed[from], 0) } \
  :: d_step { is_server_up[from] && STATUS_IS_NEWS(to, SERVED(from), ANNOUNCED(from)) -> \
              term = SERVED(from); counter = ANNOUNCED(from); receive_status(to, term, counter); term = 0; counter = 0 } \
  :: d_step { PROBE_IS_NEWS(from, to) -> server_highest[to] = followed[from] } \
  :: d_step { HAS_SNAPSHOT_FOR(from, to) -> install(to, followed[to], 0); is_synchronized[to] = true }

/* TakeoverPolicy: the followed epoch has no publisher, or its publisher's host gives this standby no snapshot. */
#define IS_PUBLISHED(host) (is_active[1 - host] && installed[1 - host] == followed[host])
#define IS_TAKEOVER_DUE(host) \
  (IS_STANDBY(host) && (!IS_PUBLISHED(host) || (!is_synchronized[host] && is_server_up[host] && BUG != NO_DELIVERY_CHECK)))

inline take_over_when_stable(host) {
  stable_takeover_count++;
  assert(stable_takeover_count <= MAX_STABLE_TAKEOVERS);
  take_over(host);
  term = 0; counter = 0
}

#define HAS_CONVERGED(host, leader) \
  (!is_writer_up[host] || host == leader || (is_synchronized[host] && installed[host] == installed[leader]))

init {
  byte this_host, term, counter;
  d_step { is_writer_up[0] = true; is_writer_up[1] = true; is_writer_up[2] = true }
end_faulty_phase:
  do
  :: atomic { run_faulty_step() }
  :: atomic { CHECKS_CONVERGENCE -> stop_faults() }; break
  od;
  do
  EXCHANGE(0, 0) EXCHANGE(0, 1) EXCHANGE(0, 2)
  EXCHANGE(1, 0) EXCHANGE(1, 1) EXCHANGE(1, 2)
  EXCHANGE(2, 0) EXCHANGE(2, 1) EXCHANGE(2, 2)
  :: atomic {
       timeout ->
       if
       :: IS_TAKEOVER_DUE(0) -> take_over_when_stable(0)
       :: IS_TAKEOVER_DUE(1) -> take_over_when_stable(1)
       :: IS_TAKEOVER_DUE(0) && IS_TAKEOVER_DUE(1) -> take_over_when_stable(0); take_over_when_stable(1)
       :: else -> break
       fi
     }
  od;
  assert(is_active[0] + is_active[1] == 1);
  assert(HAS_CONVERGED(0, is_active[1]) && HAS_CONVERGED(1, is_active[1]) && HAS_CONVERGED(2, is_active[1]))
}

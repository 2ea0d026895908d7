// Reads every update of a stream in spans, and prints totals each second. The structs mirror furlong.h.
// Usage: reader STREAM SECONDS

use std::ffi::{c_void, CStr, CString};
use std::mem::size_of;
use std::os::raw::c_char;

const KIND_TRADE: u8 = 2;

// The library takes the fields beyond struct_size as zero.
#[repr(C)]
struct Options {
    struct_size: usize,
    handler_size: usize,
    stream: *const c_char,
}

#[repr(C)]
struct DeliveredUpdate {
    instrument_id: u32,
    kind: u8,
    flags: u8,
    source_time_ns: i64,
    payload: [i64; 3], // Of a trade: price, size and details.
    sequence: u64,
    origin_time_ns: i64,
    instrument: u32,
    is_event_end: bool,
}

#[repr(C)]
struct UpdateSpan {
    updates: *const DeliveredUpdate,
    update_count: usize,
    epoch: [u64; 2],
    fresh_until_ns: i64,
}

#[repr(C)]
struct Handler<'a> {
    context: &'a mut Totals,
    on_update: usize,
    on_gap: extern "C" fn(&mut Totals, *const c_void),
    unused_callbacks: [usize; 4], // on_snapshot, on_status, on_change and on_event_end.
    on_updates: extern "C" fn(&mut Totals, &UpdateSpan),
}

#[link(name = "furlong_c")]
extern "C" {
    fn furlong_get_time_ns() -> i64;
    fn furlong_subscriber_open(options: &Options, error: &mut [c_char; 1024]) -> *mut c_void;
    fn furlong_subscriber_wait(subscriber: *mut c_void, timeout_ns: i64);
    fn furlong_subscriber_poll_pending(subscriber: *mut c_void, handler: &mut Handler) -> usize;
    fn furlong_subscriber_close(subscriber: *mut c_void);
}

#[derive(Default)]
#[repr(C)]
struct Totals {
    update_count: usize,
    fresh_count: usize,
    share_count: i64,
    gap_count: usize,
}

fn get_time_ns() -> i64 {
    unsafe { furlong_get_time_ns() }
}

extern "C" fn count_updates(totals: &mut Totals, span: &UpdateSpan) {
    let updates = unsafe { std::slice::from_raw_parts(span.updates, span.update_count) };
    let trades = updates.iter().filter(|update| update.kind == KIND_TRADE);
    totals.share_count += trades.map(|trade| trade.payload[1]).sum::<i64>();
    totals.update_count += updates.len();
    // Act on prices only under this condition.
    if get_time_ns() <= span.fresh_until_ns {
        totals.fresh_count += updates.len();
    }
}

extern "C" fn count_gap(totals: &mut Totals, _gap: *const c_void) {
    totals.gap_count += 1;
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    if arguments.len() != 3 {
        return Err("usage: reader STREAM SECONDS".into());
    }
    let stream = CString::new(arguments[1].as_str())?;
    let options = Options { struct_size: size_of::<Options>(), handler_size: size_of::<Handler>(), stream: stream.as_ptr() };
    let mut error = [0; 1024];
    let subscriber = unsafe { furlong_subscriber_open(&options, &mut error) };
    if subscriber.is_null() {
        return Err(unsafe { CStr::from_ptr(error.as_ptr()) }.to_string_lossy().into());
    }
    for _ in 0..arguments[2].parse()? {
        let mut totals = Totals::default();
        let mut handler =
            Handler { context: &mut totals, on_update: 0, on_gap: count_gap, unused_callbacks: [0; 4], on_updates: count_updates };
        let end_ns = get_time_ns() + 1_000_000_000;
        while get_time_ns() < end_ns {
            unsafe {
                furlong_subscriber_wait(subscriber, 100_000_000);
                furlong_subscriber_poll_pending(subscriber, &mut handler);
            }
        }
        let Totals { update_count, fresh_count, share_count, gap_count } = totals;
        println!("updates={update_count} fresh={fresh_count} shares={share_count} gaps={gap_count}");
    }
    unsafe { furlong_subscriber_close(subscriber) };
    Ok(())
}

**Superseded in part by [every disk's figures](disk-figures.md) and [a disk's last day](a-disk-s-last-day.md).** Every disk now has figures and a page, where only the busiest had a rate.

# The web page: a pass in a link, and figures that ride on heartbeats

*4 January 2027. Figures are from a development build on a shared 32-core machine that was very busy.*

## How a browser proves itself

Everything else in Paddock shows a certificate from the cluster's own authority. The page had to be behind
a credential too, and be served by any node. We weighed four ways and built only the last.

| Way | Why not, or why |
| --- | --- |
| a client certificate in the browser | importing a key and trusting a private authority is an afternoon's work, and it puts a key that can delete disks into a browser |
| HTTPS on the node's port, with a token | every node's certificate is for `node.paddock`, so each visit begins with a warning that teaches people to click through warnings |
| a local relay, run by the admin | safe, but then no node serves the page, and a screen on the wall needs an admin's key beside it |
| **a pass in the link, on the metrics port** | one command and one click |

A pass is the admin's certificate, an expiry, and the admin's signature over it. So any node can check it
with what it already has, the state holds no new secret, and revoking the admin ends it. The price is a link
of 667 characters, and that the pass travels unencrypted. We accept that because a pass only looks, and
expires; the guide says to use a tunnel on a network that is not trusted.

The page is most wanted during a reboot wave, which will also reboot the node that served it. So it tries
other nodes on the same port. We killed n1 under an open page, and it went on from n11.

## Where the figures come from

A node knows nothing of other hosts' guests. Asking every gateway for each refresh would be hundreds of
connections a second, so the gateways' heartbeats carry a summary of the last two seconds instead: two
rates, 22 latency buckets, and the five busiest and five longest-waiting disks. Buckets can be added where
percentiles cannot. A disk has one gateway, so the best five of everybody's five are exactly the cluster's
five. An idle gateway sends one byte for all this, and keeps no timer.

We first meant to send running totals and have the page subtract. But heartbeats and refreshes keep
different paces, and a restart sets a total back, so the gateways send rates.

Looking orders no event. `status` orders a barrier so as never to be stale; once a second for each open
page, that would have been most of the log. An answer is reused for ten times as long as it took to make,
and at least half a second, so viewers cannot take more than a tenth of a core for it. With 600 nodes and
3,046 slots an answer was 176 kB and took 12 to 15 ms. We have not measured it with 240,000 slots, where
placing them all should make the page refresh every few seconds instead.

The metrics of the whole cluster come from the same answer, on a path of their own. On `/metrics`, 600
scrapes would each have asked the leader for 600 reports.

## What we got wrong

- The summary made a heartbeat 560 bytes in memory, and every queue that can hold one grew with it. It is
  boxed now.
- The browser test first waited for every seat to vote while one of three zones was away. That never
  comes, since a seat is not moved if that would give a zone a majority. The runbook now says so.

## What it does not do

A guest's traffic reaches the page three to four seconds late. The charts begin when the page is opened,
because recording history on 600 idle nodes would cost what they must not spend. A request shows in the
latency chart only once it is answered, which is why waiting disks have a list of their own.

## Later: the pass no longer crosses a network

A pass in plain HTTP was the one secret in Paddock that anybody on the path could take, and advice to use a tunnel is not
a default. The objection to HTTPS on the node stands. The objection to a relay was that no node would serve the page, and
that falls away if there are both. So `paddock web` now relays the page to loopback, over the admin's mutual TLS, and a
node shows its own page only to its own host, which is where a tunnel or a proxy ends. Refusing at the node comes too late
to protect the pass, so the script does not send it at all unless the browser calls the page a secure context.

The price is a command that keeps running. A page behind a tunnel no longer turns to another node; the relay does.

## Later: the latency panel had never worked

The dashboard's queries were checked for their grammar, and for naming series that exist. When a real Prometheus scraped
a loaded cluster and was asked each of them, the percentiles never had a value. We had ended the histogram at the largest
finite number, believing that the library would print that as `+Inf`, and without that bucket Prometheus computes nothing.
The alert on slow requests could not have fired either. Its test passed, because we had written its input by hand.

# A key for each customer

## The problem

A model that tried the product as a meetings company added a second key to `token.keys`, and with it listed the first customer's room and people. Every key was for the whole cluster.
An app that came from LiveKit could not keep its key either, since names had to be 8 characters long.

## Options

| Option | Verdict |
| --- | --- |
| A third word on a line of `token.keys` | The last release refuses such a file, so a rollback would not start. `rotate retire` keeps only the first key, and would delete the customers' |
| A claim in the token | The customer signs it, so it limits nobody |
| Put the customer's name in front of every room's name, unseen | Each answer, webhook, file name and log would need translating, and one that was missed would be a wrong answer |
| A second file, which only gateways read | Chosen. The last release ignores it, and so refuses those tokens |

## How it works

The two functions that verify tokens check every room that a token names, so joins by our clients, LiveKit's, WHIP and WHEP need nothing more. The admin API refuses every route that is about no one room, except two lists, which it filters.
A new route is therefore closed until somebody opens it. LiveKit's services call that API inside the gateway, and pass the prefix along.

- A line must end in `*`. With a bare prefix, a file that was cut short would have opened more rooms, or all.
- Gateways renew a LiveKit client's token under the cluster's own key, and copy its grants. They already cleared the three server grants, but a fourth would have been a way out of the prefix. The renewed token first carried the prefix as a claim, which did not stop [bug 4011](bugs/4011-a-renewed-token-could-record.md). It is now built from a participant's grants alone. Signing it with the customer's key instead would end calls when that key is replaced.
- A token with no `kid` is not tried against keys with a prefix. Otherwise a stranger's token would cost one HMAC for each customer.
- `add-key` refuses `acme*` beside `acme2*`, since the first would open the second's rooms.

Quotas and a webhook address for each key were not built.

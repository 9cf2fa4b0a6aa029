# The API dropped unknown fields, so a mistyped limit removed all limits

## How it showed

`PUT /v1/disks/NAME/limits` with `{"iops": 5}` answered 200.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

An unknown field, parameter or body was ignored, and what was meant then counted as left out.

## Fix

Requests' types refuse unknown fields. A query parameter or a body that the API's description does not list is refused.

## Cost

`Limits` and `Revocation` are also in answers, so a field can be added to them only once clients know it.

## Test

`a_mistyped_request_is_refused_and_changes_nothing` and `every_body_in_the_api_s_description_refuses_unknown_fields`.

## Attack

Twenty malformed requests went to a real node: bodies that were an array, null or empty, or had trailing text, a repeated, miscased or mistyped field, or a second variant; an unknown field inside a batch;
parameters that were repeated, bare or percent-encoded; and paths with an empty last name. Seventeen were refused. `readmit?disk=` and `readmit?disk` answer 200, and by reading lift no bar. An unknown field inside a voter of
`force-quorum` is ignored, since that type is also in answers, and by reading a voter without its `process` is not forced.

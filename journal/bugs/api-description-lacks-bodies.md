# The API's description lacked the bodies of 15 requests

## How it showed

A client that was generated from it could not create a disk.
Found by the outside check of cdf07e0.

## Cause

Each body has to be named beside its handler, and nothing checked that.

## Fix

They are named. The API refuses a body that is not described, so a route that lacks one fails its first test.

## Cost

None.

## Test

`the_api_s_description_has_the_body_of_every_request_that_takes_one` and `every_body_in_the_api_s_description_refuses_unknown_fields`.

## Attack

With the body of `PUT /disks/{name}/limits` left out of the description, four tests of limits failed with "this request takes no body". The second test above passed: it checks only that `POST /disks` has a body,
and the form of the others. The first was added for that. It lists the seven requests that take no body, and fails with that one left out.

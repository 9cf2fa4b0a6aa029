# The API's description lacked the bodies of 15 requests

## How it showed

A client that was generated from it could not create a disk.

## Cause

Each body has to be named beside its handler, and nothing checked that.

## Fix

They are named. The API refuses a body that is not described, so a route that lacks one fails its first test.

## Cost

None.

## Test

`every_body_in_the_api_s_description_refuses_unknown_fields`.

## Attack

With the body of `PUT /disks/{name}/limits` left out of the description, four tests of limits failed with "this request takes no body". The test named above passed: it checks only that `POST /disks` has a body,
and the form of the others. So it is each route's own tests that guard this.

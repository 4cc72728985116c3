# Written by `make generate`, from the gateway's routes and the files in proto/.
openapi: 3.1.0
info:
  description: Every gateway serves these calls. The manual's api.md explains tokens, saved rooms, repeats and webhooks, whose body is the schema admin.Webhook.
  title: lantern's admin API
  version: "1"
security:
  - adminToken: []
paths:
  /v1/cell:
    get:
      operationId: getRoomCell
      parameters:
        - description: The room's name.
          in: query
          name: room
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.RoomCell'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Say which cell's gateways a room's people should be sent to
  /v1/recordings:
    get:
      operationId: listRecordings
      parameters:
        - description: The room's name.
          in: query
          name: room
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Recordings'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: List a room's recordings
  /v1/recordings/{recording}:
    get:
      operationId: getRecording
      parameters:
        - description: The recording's id.
          in: path
          name: recording
          required: true
          schema:
            type: string
        - description: The room's name.
          in: query
          name: room
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Recording'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Show one recording
  /v1/rooms:
    get:
      operationId: listRooms
      parameters: []
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Rooms'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: List the rooms in which a meeting is running
    post:
      operationId: createRoom
      parameters:
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/admin.CreateRoom'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Room'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Start a meeting unless one is running, and save the room's settings
  /v1/rooms/{room}:
    delete:
      operationId: deleteRoom
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: End any meeting, and delete the room's saved settings
    get:
      operationId: getRoom
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: '`connections` adds each person''s quality.'
          in: query
          name: include
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Room'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Show a room and its people
  /v1/rooms/{room}/dispatches:
    post:
      operationId: createDispatch
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/admin.NewDispatch'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Dispatch'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Send for an agent's bot
  /v1/rooms/{room}/dispatches/{dispatch}/cancel:
    post:
      operationId: deleteDispatch
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The dispatch's id.
          in: path
          name: dispatch
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Dispatch'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Delete a dispatch, and put its bots out
  /v1/rooms/{room}/end:
    post:
      operationId: endMeeting
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: End the meeting, and keep the room's saved settings
  /v1/rooms/{room}/guests/{identity}/admit:
    post:
      operationId: admitGuest
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The `sub` of the person's token.
          in: path
          name: identity
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Let a guest in from the waiting room
  /v1/rooms/{room}/guests/{identity}/deny:
    post:
      operationId: denyGuest
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The `sub` of the person's token.
          in: path
          name: identity
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Turn a guest away
  /v1/rooms/{room}/log:
    get:
      operationId: readLog
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The first position to return.
          in: query
          name: from
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Log'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Read a room's recent history
  /v1/rooms/{room}/messages:
    post:
      operationId: sendMessage
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/admin.SendMessage'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Send a message to the room, or to one person
  /v1/rooms/{room}/metadata:
    put:
      operationId: setMetadata
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/signal.Metadata'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Set the room's metadata
  /v1/rooms/{room}/move:
    post:
      operationId: moveParticipants
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/signal.Move'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Move some people, or everybody, to another room
  /v1/rooms/{room}/participants/{identity}:
    delete:
      operationId: removeParticipant
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The `sub` of the person's token.
          in: path
          name: identity
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Remove somebody, and bar her older tokens
    get:
      operationId: getParticipant
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The `sub` of the person's token.
          in: path
          name: identity
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Person'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Show one person, with her tracks and quality
  /v1/rooms/{room}/participants/{identity}/attributes:
    patch:
      operationId: setAttributes
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The `sub` of the person's token.
          in: path
          name: identity
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties:
                type:
                  - string
                  - "null"
              type: object
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Set somebody's attributes, or delete those that are null
  /v1/rooms/{room}/participants/{identity}/grants:
    patch:
      operationId: setGrants
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The `sub` of the person's token.
          in: path
          name: identity
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/signal.GrantsChange'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Change what somebody may do
  /v1/rooms/{room}/policy:
    patch:
      operationId: setPolicy
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/signal.Policy'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Change who may join, or how long the meeting may stand empty
  /v1/rooms/{room}/recordings:
    post:
      operationId: startRecording
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/admin.StartRecording'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Recording'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Record the meeting, or stream it out
  /v1/rooms/{room}/recordings/{recording}/layout:
    put:
      operationId: setRecordingLayout
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The recording's id.
          in: path
          name: recording
          required: true
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/admin.SetLayout'
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Recording'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Change a recording's layout
  /v1/rooms/{room}/recordings/{recording}/stop:
    post:
      operationId: stopRecording
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The recording's id.
          in: path
          name: recording
          required: true
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Recording'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Stop a recording
  /v1/rooms/{room}/removals/{identity}:
    delete:
      operationId: liftRemoval
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The `sub` of the person's token.
          in: path
          name: identity
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Lift a removal
  /v1/rooms/{room}/tracks/{track}/mute:
    post:
      operationId: muteTrack
      parameters:
        - description: The room's name.
          in: path
          name: room
          required: true
          schema:
            type: string
        - description: The track's id.
          in: path
          name: track
          required: true
          schema:
            type: string
        - description: Makes the call apply only to the meeting whose roster had this `life`.
          in: query
          name: life
          required: false
          schema:
            type: string
        - description: Makes the call safe to repeat with the same key and body.
          in: header
          name: Idempotency-Key
          required: false
          schema:
            type: string
        - description: 'For a repeat: the `first_tried` of the 504, or the time of a first try that got no answer. It keeps the call out of later meetings.'
          in: header
          name: Lantern-First-Tried
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/signal.Event'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Mute a track
  /v1/saved-rooms:
    get:
      operationId: listSavedRooms
      parameters:
        - description: The `next_page` of the previous answer.
          in: query
          name: page
          required: false
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.SavedRooms'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: List a page of the saved rooms
  /v1/status:
    get:
      operationId: getStatus
      parameters: []
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Status'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Show the cluster's totals, its shards, and how far an upgrade has come
  /v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      parameters: []
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Upgrade'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Raise the cluster's version for good
  /v1/workers:
    get:
      operationId: listWorkers
      parameters: []
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Workers'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: List the workers, with their states and loads
  /v1/workers/{worker}/cordon:
    put:
      operationId: cordonWorker
      parameters:
        - description: The worker's name.
          in: path
          name: worker
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Workers'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Drain a worker, and each that starts later under its name
  /v1/workers/{worker}/drain:
    delete:
      operationId: undrainWorker
      parameters:
        - description: The worker's name.
          in: path
          name: worker
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Workers'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Undo a drain or a cordon
    put:
      operationId: drainWorker
      parameters:
        - description: The worker's name.
          in: path
          name: worker
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/admin.Workers'
          description: Done.
        default:
          $ref: '#/components/responses/Error'
      summary: Begin to move a worker's rooms to others
components:
  requestBodies:
    Webhook:
      content:
        application/json:
          schema:
            $ref: '#/components/schemas/admin.Webhook'
  responses:
    Error:
      content:
        application/json:
          schema:
            $ref: '#/components/schemas/admin.Error'
      description: After 429 or 503 nothing was done, and you can try again. After 504 the call may yet take effect. Any other 4xx is final.
  schemas:
    admin.Claim:
      description: Claim is a change of owner.
      properties:
        cause:
          description: created, failed, drained or released.
          type: string
        previous:
          type: string
        time:
          format: date-time
          type: string
        worker:
          type: string
      type: object
    admin.CreateRoom:
      properties:
        dispatches:
          description: The meeting's first dispatches, in place of the one for the agent with no name. They are not saved, and a meeting takes them once.
          items:
            $ref: '#/components/schemas/admin.NewDispatch'
          type: array
        expected_size:
          format: int64
          type: integer
        metadata:
          type: string
        name:
          type: string
        policy:
          $ref: '#/components/schemas/signal.Policy'
        temporary:
          description: The settings are for one meeting only, and the room is not saved.
          type: boolean
      type: object
    admin.Dispatch:
      properties:
        asked:
          $ref: '#/components/schemas/admin.NewDispatch'
        created:
          format: date-time
          type: string
        id:
          type: string
        jobs:
          description: One for the room, or one for each person. Each is listed once a server has taken it.
          items:
            $ref: '#/components/schemas/admin.Job'
          type: array
        type:
          description: 'room, publisher or participant: that of the first server to take one of its jobs. Until then it is empty.'
          type: string
      type: object
    admin.Error:
      properties:
        code:
          type: string
        first_tried:
          description: 'With a 504 to a call that has an Idempotency-Key: what its repeats must send as Lantern-First-Tried.'
          type: string
        message:
          type: string
      type: object
    admin.Job:
      description: Job is the work of one bot at a time.
      properties:
        attempt:
          description: Counts from 1.
          format: int64
          type: integer
        id:
          description: Each attempt has its own.
          type: string
        identity:
          description: The bot's identity.
          type: string
        problem:
          description: Why the last attempt was given up.
          type: string
        server:
          description: The id of the agent's server that took it.
          type: string
        started:
          description: When the attempt began.
          format: date-time
          type: string
        state:
          description: starting, running, waiting (for another attempt), finished or failed.
          type: string
        subject:
          description: The identity of the person whom it is for, unless it is for the room.
          type: string
      type: object
    admin.Log:
      properties:
        entries:
          items:
            $ref: '#/components/schemas/admin.LogEntry'
          type: array
      type: object
    admin.LogEntry:
      description: LogEntry is one position of a room's log, less its secrets.
      properties:
        bookkeeping:
          description: 'What the owner noted for itself: opened, keys, checkpoint and so on.'
          type: string
        claim:
          $ref: '#/components/schemas/admin.Claim'
        epoch:
          description: The epoch of the owner that wrote it.
          format: uint64
          type: string
        event:
          $ref: '#/components/schemas/signal.Event'
        position:
          format: uint64
          type: string
        summary:
          $ref: '#/components/schemas/signal.Summary'
          description: With a left event.
      type: object
    admin.NewDispatch:
      description: NewDispatch asks for an agent in one meeting.
      properties:
        agent:
          description: The name and the deployment under which the agent's servers register. Either may be empty.
          type: string
        attributes:
          additionalProperties:
            type: string
          type: object
        deployment:
          type: string
        metadata:
          description: These two are handed to the bot.
          type: string
        never_restart:
          description: A bot that crashes after it has joined is not replaced.
          type: boolean
      type: object
    admin.Node:
      properties:
        name:
          type: string
        reachable:
          type: boolean
        voting:
          type: boolean
      type: object
    admin.Notice:
      properties:
        era:
          description: The shard's era. A new one ends every meeting of the shard's earlier eras.
          format: int64
          type: integer
        event:
          $ref: '#/components/schemas/signal.Event'
        id:
          description: The same in every delivery of the event, and rising as text for a room name, even across rooms that end and start again.
          type: string
        piece:
          $ref: '#/components/schemas/admin.Piece'
          description: For a message.sent that is too large for one request, and so has only a part of the message's data.
        recording:
          $ref: '#/components/schemas/admin.Recording'
          description: For the types that begin with "recording.".
        sender:
          $ref: '#/components/schemas/signal.Participant'
          description: 'For message.sent: the sender''s id, identity and name. They are empty if the admin API sent it.'
        stays:
          $ref: '#/components/schemas/admin.Stays'
          description: For room.ended, if anybody was still there, and for room.stays.
        summary:
          $ref: '#/components/schemas/signal.Summary'
          description: For participant.left.
        time:
          description: When it happened, on the room's clock. Unset for what an older worker logged.
          format: date-time
          type: string
        type:
          description: Such as participant.joined.
          type: string
      type: object
    admin.Person:
      description: Person is one participant, with the tracks that it publishes.
      properties:
        connection:
          $ref: '#/components/schemas/signal.Connection'
          description: Unset if the room's worker does not answer within a second.
        participant:
          $ref: '#/components/schemas/signal.Participant'
        summary:
          $ref: '#/components/schemas/signal.Summary'
          description: How the session has gone so far. It is unset whenever the connection is.
        tracks:
          items:
            $ref: '#/components/schemas/signal.Track'
          type: array
      type: object
    admin.Piece:
      description: Piece says which part of a message a notice has. All pieces have the same event.position.
      properties:
        number:
          description: From 1.
          format: int64
          type: integer
        of:
          description: How many there are.
          format: int64
          type: integer
      type: object
    admin.RecordedFile:
      properties:
        holes:
          description: When the track, or one of the programme's, did not arrive.
          items:
            $ref: '#/components/schemas/admin.Span'
          type: array
        identity:
          type: string
        name:
          description: Relative to the recording's location.
          type: string
        size:
          format: uint64
          type: string
        source:
          description: microphone, camera, screen or screen_audio.
          type: string
        span:
          $ref: '#/components/schemas/admin.Span'
          description: When its first and its last frame were captured.
        track:
          description: The rest is only for the format tracks.
          format: int64
          type: integer
      type: object
    admin.Recording:
      properties:
        files:
          description: These two are complete only when the recording is finished. Until then, a hole may have no end.
          items:
            $ref: '#/components/schemas/admin.RecordedFile'
          type: array
        format:
          type: string
        height:
          format: int64
          type: integer
        holes:
          items:
            $ref: '#/components/schemas/admin.Span'
          type: array
        id:
          description: Unique for the room's name.
          type: string
        label:
          type: string
        layout:
          description: speaker, grid or single. It is empty for the formats that draw no picture, and for a recording from before an upgrade was finished.
          type: string
        location:
          description: The folder, or the s3:// URL, under which its files lie. It is set once a recorder has begun.
          type: string
        name:
          type: string
        problem:
          description: What is wrong now, or why the recording failed, for people to read.
          type: string
        recorder:
          description: The name of the recorder that has it now, if one does.
          type: string
        started:
          description: When the recording was asked for. This is time 0 of every track's file.
          format: date-time
          type: string
        started_by:
          description: The identity of the moderator who asked for it. It is empty for the admin API.
          type: string
        state:
          description: starting, active, interrupted, finishing, finished or failed.
          type: string
        stopped:
          format: date-time
          type: string
        track:
          description: These three are as in StartRecording.
          format: int64
          type: integer
        truncated:
          description: There are more files or holes than are listed here. The file recording.json has them all.
          type: boolean
      type: object
    admin.Recordings:
      properties:
        recordings:
          description: Oldest first.
          items:
            $ref: '#/components/schemas/admin.Recording'
          type: array
      type: object
    admin.Room:
      properties:
        connections:
          description: Only with ?include=connections, and if the room's worker answers within a second.
          items:
            $ref: '#/components/schemas/signal.Connection'
          type: array
        dispatches:
          description: Oldest first.
          items:
            $ref: '#/components/schemas/admin.Dispatch'
          type: array
        epoch:
          format: uint64
          type: string
        guests:
          description: Those in the waiting room, oldest first.
          items:
            $ref: '#/components/schemas/signal.Guest'
          type: array
        hidden:
          description: The participants that the roster leaves out.
          items:
            $ref: '#/components/schemas/signal.Participant'
          type: array
        idle:
          description: No meeting is running. The roster then has only what the next one will start with.
          type: boolean
        name:
          type: string
        participants:
          format: int64
          type: integer
        position:
          format: uint64
          type: string
        quarantined:
          description: The room keeps killing its owners, and runs alone. Only in a list.
          type: boolean
        recordings:
          description: Those that are not over, and the last few that are.
          items:
            $ref: '#/components/schemas/admin.Recording'
          type: array
        removed:
          description: The identities whose removal holds.
          items:
            type: string
          type: array
        roster:
          $ref: '#/components/schemas/signal.Roster'
          description: The rest is not in a list.
        saved:
          $ref: '#/components/schemas/admin.SavedRoom'
          description: What each meeting starts with. Unset if the room is not saved.
        started:
          description: When the meeting began.
          format: date-time
          type: string
        worker:
          type: string
      type: object
    admin.RoomCell:
      description: 'RoomCell is a hint: any gateway serves any room, and those of its cell do so at the least cost.'
      properties:
        cell:
          description: From 1. The room need not exist.
          format: int64
          type: integer
      type: object
    admin.Rooms:
      properties:
        rooms:
          items:
            $ref: '#/components/schemas/admin.Room'
          type: array
      type: object
    admin.SavedRoom:
      description: SavedRoom is a room's own settings, which outlast its meetings.
      properties:
        expected_size:
          format: int64
          type: integer
        expires:
          description: When the room is deleted, unless it is used before. Unset while it is in use.
          format: date-time
          type: string
        metadata:
          type: string
        name:
          type: string
        policy:
          $ref: '#/components/schemas/signal.Policy'
      type: object
    admin.SavedRooms:
      description: SavedRooms is a part of the list of saved rooms, in no order.
      properties:
        next_page:
          description: The next call's page parameter. It is empty at the end of the list.
          type: string
        rooms:
          items:
            $ref: '#/components/schemas/admin.SavedRoom'
          type: array
      type: object
    admin.SendMessage:
      description: SendMessage has its payload in text or in data.
      properties:
        data:
          contentEncoding: base64
          type: string
        text:
          type: string
        to:
          description: One recipient's identity. Leave it out to address the whole room.
          type: string
        topic:
          type: string
      type: object
    admin.SetLayout:
      properties:
        layout:
          description: speaker, grid or single.
          type: string
      type: object
    admin.Shard:
      properties:
        available:
          description: Unless this is set, all that is known is which nodes the gateway reaches.
          type: boolean
        borrowed_workers:
          description: The workers of other cells that it counts on, and how many of its rooms they have.
          format: int64
          type: integer
        era:
          format: int64
          type: integer
        id:
          description: The id of the shard's store, as 16 hexadecimal digits. It is empty until the gateway knows it.
          type: string
        leader:
          type: string
        list_version:
          description: The version of the list of shards that it has committed, or 0 if it has none yet.
          format: uint64
          type: string
        nodes:
          items:
            $ref: '#/components/schemas/admin.Node'
          type: array
        participants:
          format: int64
          type: integer
        pending_shards:
          description: By this shard's list, how many shards are being added and have no names yet. They are not among the shards.
          format: int64
          type: integer
        ready_workers:
          description: Those of its cell, and those that serve every shard. The first shard is cell 1.
          format: int64
          type: integer
        rooms:
          format: int64
          type: integer
        rooms_away:
          format: int64
          type: integer
        sealed:
          description: A change of that list was begun and not finished, so the shard makes no rooms.
          type: boolean
        term:
          format: uint64
          type: string
      type: object
    admin.Span:
      description: Span is a stretch of time on the room's clock.
      properties:
        from:
          format: date-time
          type: string
        to:
          format: date-time
          type: string
      type: object
    admin.StartRecording:
      properties:
        format:
          description: mp4, hls, rtmp, m4a, ogg or tracks. The default is rtmp if there is a url, and otherwise mp4.
          type: string
        height:
          description: 'Of the picture, for mp4, hls and rtmp: 360, 540, 720 or 1080. The default is 720.'
          format: int64
          type: integer
        label:
          description: The app's own note, of up to 256 bytes. Participants never see it.
          type: string
        layout:
          description: 'For mp4, hls and rtmp: speaker, grid or single. The default is speaker.'
          type: string
        name:
          description: 'The name of the file, if there is only one, without its extension: up to 64 ASCII letters, digits, - and _.'
          type: string
        track:
          description: 'With the format tracks: the id of the only one to record. The recording then stops when that ends.'
          format: int64
          type: integer
        url:
          description: Where to send an rtmp stream, with its key. No answer, event or log shows it.
          type: string
      type: object
    admin.Status:
      properties:
        build:
          description: That of the gateway.
          type: string
        cells:
          description: Some worker has a cell.
          type: boolean
        gateway:
          description: The gateway that answered.
          type: string
        participants:
          format: int64
          type: integer
        rooms:
          description: These count the available shards only.
          format: int64
          type: integer
        shards:
          items:
            $ref: '#/components/schemas/admin.Shard'
          type: array
        upgrade:
          $ref: '#/components/schemas/admin.Upgrade'
        workers:
          additionalProperties:
            format: int64
            type: integer
          description: By state.
          type: object
      type: object
    admin.Stays:
      description: Stays are those that a meeting's end has ended.
      properties:
        omitted:
          description: How many others there were, whose summaries are lost. Only a worker of version 5 loses any.
          format: int64
          type: integer
        summaries:
          description: As many as fit in one request, worst first. The rest go ahead of room.ended, in notices of the type room.stays.
          items:
            $ref: '#/components/schemas/signal.Summary'
          type: array
      type: object
    admin.Upgrade:
      description: Upgrade says how far the available shards have come toward the gateway's build.
      properties:
        older:
          description: The servers that must be upgraded before it can be finished. All but the store's members may be stopped instead.
          items:
            type: string
          type: array
        target:
          description: The cluster version of the gateway's build. If it is higher, the upgrade is unfinished.
          format: int64
          type: integer
        version:
          description: The lowest cluster version that a shard has committed.
          format: int64
          type: integer
      type: object
    admin.Webhook:
      description: 'Webhook is the body of a webhook request: some of one room''s events, in order.'
      properties:
        events:
          items:
            $ref: '#/components/schemas/admin.Notice'
          type: array
        room:
          description: Empty for an events.lost that may be about any room.
          type: string
        shard:
          description: The store shard that keeps the room.
          format: int64
          type: integer
      type: object
    admin.Worker:
      properties:
        address:
          type: string
        avoided:
          description: 'Why it gets rooms only as a last resort, if it does: failed, crashed, stutters, stolen, memory, impaired, unreachable, quarantine or failed_or_sick.'
          type: string
        avoided_seconds:
          description: For how much longer, unless it offends again. It is 0 if that depends on something else.
          format: int64
          type: integer
        build:
          type: string
        capacity:
          format: int64
          type: integer
        cell:
          description: Its --cell, or 0 if it serves every shard.
          format: int64
          type: integer
        host:
          type: string
        id:
          description: New at each start of the process.
          format: uint64
          type: string
        load:
          description: The share of its forwarding capacity in use, from 0 to 1.
          type: number
        name:
          type: string
        participants:
          format: int64
          type: integer
        rooms:
          format: int64
          type: integer
        state:
          description: ready, draining, failed, or unheard while some shard has no heartbeat from it and no verdict on it.
          type: string
        waiting:
          description: Why its drain is waiting, if it is.
          type: string
        zone:
          type: string
      type: object
    admin.Workers:
      properties:
        workers:
          items:
            $ref: '#/components/schemas/admin.Worker'
          type: array
      type: object
    signal.AddedSlots:
      description: AddedSlots lists all the slots that a participant has beyond those of its transport, in the order of their numbers. They last for the session, through any reconnect.
      properties:
        kinds:
          items:
            enum:
              - SLOT_KIND_UNSPECIFIED
              - SLOT_KIND_VIDEO
              - SLOT_KIND_AUDIO
            type: string
          type: array
      type: object
    signal.AppMessage:
      description: AppMessage carries an application's own bytes, in order with the changes.
      properties:
        also_to:
          description: 'The worker sets it: the other recipients of such a request.'
          items:
            format: int64
            type: integer
          type: array
        data:
          contentEncoding: base64
          type: string
        mark:
          description: The place in her data channel from which another gateway would read on, once this has committed.
          format: uint64
          type: string
        sequence:
          description: The next three are taken only from a gateway's call. This is the number that a LiveKit client has given its packet.
          format: int64
          type: integer
        speaks_for:
          description: The identity under which an agent sends it, as it does somebody's transcript.
          type: string
        to:
          description: The recipient of a private message, or 0 for the whole room.
          format: int64
          type: integer
        to_identities:
          description: 'In a request, in place of to: the recipients, of whom those who are not in the room are passed over. It needs room version 6.'
          items:
            type: string
          type: array
        topic:
          type: string
      type: object
    signal.Attributes:
      description: Attributes are merged into the participant's. An empty value deletes its key.
      properties:
        participant:
          description: In a request, 0 means oneself.
          format: int64
          type: integer
        values:
          additionalProperties:
            type: string
          type: object
      type: object
    signal.Barred:
      description: Barred is the removal of somebody who is not in the room.
      properties:
        identity:
          type: string
      type: object
    signal.Connection:
      properties:
        address:
          description: Where its media comes from, as "ip:port". Behind a TURN server, that is the server.
          type: string
        downlink_bitrate:
          format: int64
          type: integer
        downlink_estimate:
          description: What its downlink is thought to carry, or 0 if that is not known.
          format: int64
          type: integer
        downlink_loss:
          type: number
        participant:
          format: int64
          type: integer
        path:
          description: The client's own word on its path, such as "relay/tls", if it has given one.
          type: string
        paused:
          description: The subscribed tracks that are held back.
          items:
            format: int64
            type: integer
          type: array
        quality:
          description: good, fair, poor or away. It is connecting while a new media connection is being made, and unknown while that connection has yet to be measured.
          type: string
        round_trip_ms:
          description: 0 if it is not known.
          format: int64
          type: integer
        signalling:
          description: Whether it has a connection to a gateway.
          type: boolean
        uplink_bitrate:
          description: Bits a second, lately.
          format: int64
          type: integer
        uplink_loss:
          description: Shares of packets lost lately, from 0 to 1, before any repair.
          type: number
      type: object
    signal.End:
      properties:
        reason:
          description: The worker sets it.
          enum:
            - REASON_UNSPECIFIED
            - REASON_REQUESTED
            - REASON_EMPTY
            - REASON_STORE_RESET
          type: string
      type: object
    signal.Error:
      properties:
        code:
          enum:
            - CODE_UNSPECIFIED
            - CODE_INVALID
            - CODE_UNAUTHENTICATED
            - CODE_FORBIDDEN
            - CODE_NOT_FOUND
            - CODE_LIMIT
            - CODE_UNAVAILABLE
            - CODE_FULL
            - CODE_GONE
            - CODE_RESUME
            - CODE_REJOIN
            - CODE_CONFLICT
          type: string
        ended:
          description: 'With CODE_GONE: the meeting is over.'
          type: boolean
        lost:
          description: 'With CODE_GONE: the store has no record of the session, and may have lost it with its disks.'
          type: boolean
        message:
          type: string
        replaced:
          description: 'With CODE_GONE: the identity has joined, or is waiting, on another connection.'
          type: boolean
        retry_after_ms:
          format: int64
          type: integer
        undecided:
          description: 'With CODE_UNAUTHENTICATED: only this try of a join is refused, and an earlier one may yet get in.'
          type: boolean
      type: object
    signal.Event:
      description: Event is one entry of the room's log, less its secrets.
      properties:
        actor:
          description: Who asked for it, and the counter of that request. The actor is 0 for the admin API and for the worker's own doing.
          format: int64
          type: integer
        attributes:
          $ref: '#/components/schemas/signal.Attributes'
        barred:
          $ref: '#/components/schemas/signal.Barred'
        counter:
          format: uint64
          type: string
        ended:
          $ref: '#/components/schemas/signal.End'
        granted:
          $ref: '#/components/schemas/signal.Granted'
        guest:
          $ref: '#/components/schemas/signal.Guest'
        joined:
          $ref: '#/components/schemas/signal.Participant'
        left:
          $ref: '#/components/schemas/signal.Leave'
          description: Also ends the participant's tracks, and clears the slots that showed them.
        message:
          $ref: '#/components/schemas/signal.AppMessage'
        metadata:
          $ref: '#/components/schemas/signal.Metadata'
        move_result:
          $ref: '#/components/schemas/signal.MoveResult'
        moved:
          $ref: '#/components/schemas/signal.Moved'
        muted:
          $ref: '#/components/schemas/signal.Mute'
        policy:
          $ref: '#/components/schemas/signal.Policy'
        position:
          format: uint64
          type: string
        published:
          $ref: '#/components/schemas/signal.Track'
        readmitted:
          $ref: '#/components/schemas/signal.Readmit'
        reconnected:
          $ref: '#/components/schemas/signal.Reconnected'
        recording:
          $ref: '#/components/schemas/signal.Recording'
        rejected:
          $ref: '#/components/schemas/signal.Error'
          description: The request was not valid and changed nothing.
        restricted:
          $ref: '#/components/schemas/signal.Restrict'
        slots_grown:
          $ref: '#/components/schemas/signal.AddedSlots'
        subscribed:
          $ref: '#/components/schemas/signal.Subscription'
          description: The rest go only to their actor, and to holders of the full feed.
        unpublished:
          $ref: '#/components/schemas/signal.Unpublish'
          description: Also clears the slots that showed the track.
      type: object
    signal.Freeze:
      properties:
        began:
          format: date-time
          type: string
        cause:
          type: string
        length_ms:
          format: int64
          type: integer
        sender:
          description: 'For the cause "sender": that one''s identity.'
          type: string
      type: object
    signal.FreezeTotal:
      properties:
        cause:
          description: link, sender, handoff, server or unknown.
          type: string
        count:
          format: int64
          type: integer
        total_ms:
          format: int64
          type: integer
      type: object
    signal.Freezes:
      description: Freezes are the times that a camera stood still for a viewer. Those that overlap and have one cause count once.
      properties:
        by_cause:
          description: The cause with the most time is first.
          items:
            $ref: '#/components/schemas/signal.FreezeTotal'
          type: array
        longest:
          description: The five longest, longest first.
          items:
            $ref: '#/components/schemas/signal.Freeze'
          type: array
      type: object
    signal.Granted:
      description: Granted has all of a participant's grants after a change. Without subscribe its slots are cleared. Further events mute or end the tracks that it may no longer send.
      properties:
        grants:
          $ref: '#/components/schemas/signal.Grants'
        participant:
          format: int64
          type: integer
        unlisted_identity:
          description: 'Set only for somebody who is in no roster: she is hidden, or with participant 0 not in the room. The event then goes only to her, its actor and holders of the full feed. It needs room version 5.'
          type: string
      type: object
    signal.Grants:
      properties:
        camera:
          type: boolean
        full_feed:
          type: boolean
        hidden:
          description: Is in no roster, joins and leaves unannounced, and cannot publish.
          type: boolean
        message:
          description: May send messages. If unset, any of publish, subscribe and moderate implies it.
          type: boolean
        microphone:
          description: False takes one source away from a publisher. Screen covers its sound too.
          type: boolean
        moderate:
          type: boolean
        move_to:
          description: The rooms to which a moderator may move people.
          items:
            type: string
          type: array
        publish:
          type: boolean
        screen:
          type: boolean
        signed_keys:
          description: The keys of the token's attributes, for somebody whom a worker of the first version let in, since that logs them nowhere else.
          items:
            type: string
          type: array
        subscribe:
          type: boolean
        wait:
          description: Goes through the waiting room, whatever the room's policy.
          type: boolean
      type: object
    signal.GrantsChange:
      description: GrantsChange sets some of a participant's grants, and leaves the others.
      properties:
        camera:
          type: boolean
        hidden:
          description: If this changes, her client joins again by itself, and the answer is a MoveResult. It needs room version 5.
          type: boolean
        message:
          type: boolean
        microphone:
          type: boolean
        moderate:
          type: boolean
        participant:
          format: int64
          type: integer
        publish:
          type: boolean
        screen:
          type: boolean
        subscribe:
          type: boolean
      type: object
    signal.Guest:
      description: Guest is somebody in the waiting room, who has not joined and sees nothing of the meeting.
      properties:
        identity:
          type: string
        name:
          type: string
        state:
          enum:
            - STATE_UNSPECIFIED
            - STATE_WAITING
            - STATE_ADMITTED
            - STATE_DENIED
            - STATE_LEFT
          type: string
      type: object
    signal.Layer:
      properties:
        bitrate:
          description: The most that the layer sends, in bits a second.
          format: int64
          type: integer
        height:
          format: int64
          type: integer
        rid:
          description: Empty if the track has one layer.
          type: string
        rtx_ssrc:
          format: int64
          type: integer
        ssrc:
          description: If set, packets need no MID or RID to be recognised.
          format: int64
          type: integer
        width:
          format: int64
          type: integer
      type: object
    signal.Leave:
      properties:
        hidden:
          type: boolean
        identity:
          type: string
        participant:
          description: In a request, 0 means oneself.
          format: int64
          type: integer
        reason:
          description: The worker sets the rest.
          enum:
            - REASON_UNSPECIFIED
            - REASON_LEFT
            - REASON_REMOVED
            - REASON_REPLACED
            - REASON_TIMED_OUT
            - REASON_MOVED
          type: string
        to:
          description: 'With REASON_MOVED: as in MoveResult.'
          type: string
      type: object
    signal.Metadata:
      properties:
        value:
          type: string
      type: object
    signal.Move:
      description: Move sends people to another room. It needs room version 5, and of a participant the moderate grant.
      properties:
        everybody:
          description: 'In place of identities: all who are not hidden.'
          type: boolean
        identities:
          items:
            type: string
          type: array
        to:
          type: string
      type: object
    signal.MoveResult:
      description: MoveResult counts the people of a Move. The departures of those who were moved follow it.
      properties:
        absent:
          description: These identities were not in the room.
          format: int64
          type: integer
        moved:
          format: int64
          type: integer
        refusal:
          type: string
        refused:
          description: How many of those who stayed the other room has refused, and its reason for one of them.
          format: int64
          type: integer
        stayed:
          description: They are still in the room, since their clients cannot follow a move, or the other room has not taken them.
          format: int64
          type: integer
        to:
          description: Empty if somebody was shown or hidden, and so joins the same meeting again.
          type: string
      type: object
    signal.Moved:
      description: Moved records that the room got a new owner.
      properties:
        epoch:
          format: uint64
          type: string
        started:
          description: A new meeting begins here, in the log of one that has ended. Position 1 always begins one, and does not say so.
          type: boolean
        worker:
          type: string
      type: object
    signal.Mute:
      properties:
        muted:
          type: boolean
        track:
          format: int64
          type: integer
      type: object
    signal.Participant:
      properties:
        attributes:
          additionalProperties:
            type: string
          type: object
        grants:
          $ref: '#/components/schemas/signal.Grants'
          description: Unset for somebody whom an older worker let in.
        id:
          description: Participant and track ids are never 0, and are not reused within a meeting.
          format: int64
          type: integer
        identity:
          description: 'Unique in the room: a join under the same identity replaces the earlier one.'
          type: string
        name:
          type: string
      type: object
    signal.Policy:
      description: Policy says who may join. A change sets the fields that it has, and an event has them all. Moderators and hidden participants are exempt.
      properties:
        arrival_timeout:
          description: The same for a meeting that nobody has come to, counted from its start.
          format: int64
          type: integer
        empty_timeout:
          description: How many seconds the meeting may stand empty, once somebody has been in it, before it ends. Unset or 0 means 30. An event has this field only if it has been set.
          format: int64
          type: integer
        locked:
          description: Only those who have been in the meeting may join.
          type: boolean
        max_participants:
          description: 0 means no limit of the room's own. Hidden participants do not count.
          format: int64
          type: integer
        message_webhooks:
          description: Each message to the whole room also goes to the webhook. An event has this field only if it has been set.
          type: boolean
        waiting_room:
          description: Newcomers wait until they are admitted.
          type: boolean
      type: object
    signal.Readmit:
      description: Readmit lifts a removal, so that the identity's older tokens work again.
      properties:
        identity:
          type: string
      type: object
    signal.Reconnected:
      properties:
        extended:
          description: The transport was only extended, and keeps its keys.
          type: boolean
      type: object
    signal.Recording:
      description: Recording is what participants are told of a recording, or of a stream that leaves the room.
      properties:
        format:
          description: mp4, hls, rtmp, m4a, ogg or tracks.
          type: string
        id:
          type: string
        in_meeting:
          description: 'In the event of a recording that has finished or failed: it is of the meeting that is running, whose people are therefore told.'
          type: boolean
        layout:
          description: speaker, grid or single. It is empty for the formats that draw no picture.
          type: string
        problem:
          description: What is wrong with it now, or why it has failed, in words that name no server or folder.
          type: string
        state:
          description: starting, active or interrupted. An event with any other state takes the recording out of the roster. A recorder is sent media only while its recording is in the roster.
          type: string
      type: object
    signal.Restrict:
      description: Restrict replaces the viewers of one of the actor's tracks. Further events clear the slots of those who may no longer receive it.
      properties:
        track:
          format: int64
          type: integer
        viewers:
          $ref: '#/components/schemas/signal.Viewers'
      type: object
    signal.Roster:
      description: Roster is a room's public state at one log position.
      properties:
        life:
          description: 'Tells this meeting from every other of the same name: the epoch in which it began. Ids mean something only within one meeting. 0 if an older worker began it.'
          format: uint64
          type: string
        metadata:
          type: string
        participants:
          items:
            $ref: '#/components/schemas/signal.Participant'
          type: array
        policy:
          $ref: '#/components/schemas/signal.Policy'
        position:
          format: uint64
          type: string
        recordings:
          description: Those that have been started and not stopped, oldest first.
          items:
            $ref: '#/components/schemas/signal.Recording'
          type: array
        tracks:
          items:
            $ref: '#/components/schemas/signal.Track'
          type: array
      type: object
    signal.Subscription:
      description: Subscription points a video slot at a layer of a track, or an audio slot at a track that is then heard there, and only there, however quiet it is.
      properties:
        layer:
          description: The highest layer wanted. The worker may send a lower one.
          format: int64
          type: integer
        slot:
          description: Counts the transport's video slots from 0, then its audio slots, and then any added slots.
          format: int64
          type: integer
        thumbnail:
          description: 'With layer 0, if not 0: a picture whose longer side has this many pixels is enough.'
          format: int64
          type: integer
        track:
          description: 0 clears the slot.
          format: int64
          type: integer
      type: object
    signal.Summary:
      description: Summary covers one session, under all the workers that served it. What is not known is unset.
      properties:
        away_seconds:
          format: int64
          type: integer
        brief:
          description: Only the first five fields and usage are given, as for most people at the end of a large meeting.
          type: boolean
        crashes:
          format: int64
          type: integer
        device:
          description: The client's own words for its SDK, system and hardware. Only LiveKit's clients give any.
          type: string
        downlink:
          $ref: '#/components/schemas/signal.Traffic'
        drains:
          description: How often the room moved to another worker, by plan and otherwise.
          format: int64
          type: integer
        fair_seconds:
          description: For how long the connection had each quality other than good.
          format: int64
          type: integer
        freezes:
          $ref: '#/components/schemas/signal.Freezes'
          description: Unset for a client that does not report them.
        identity:
          type: string
        joined:
          format: date-time
          type: string
        longest_handoff_gap_ms:
          description: The longest that the client waited for sound or video across one of those.
          format: int64
          type: integer
        longest_round_trip_ms:
          format: int64
          type: integer
        participant:
          format: int64
          type: integer
        paths:
          description: 'The client''s own words for its paths, such as "relay/tls": the first four, in order.'
          items:
            type: string
          type: array
        poor_seconds:
          format: int64
          type: integer
        reconnects:
          description: How often the client gave its media connection up, and made another.
          format: int64
          type: integer
        relayed:
          description: Its media has come through one of the cluster's relays.
          type: boolean
        round_trip_ms:
          description: The mean, and the worst.
          format: int64
          type: integer
        seconds:
          format: int64
          type: integer
        unmeasured_seconds:
          description: For how much of that time the figures below are missing, as when they were lost with a crashed worker.
          format: int64
          type: integer
        uplink:
          $ref: '#/components/schemas/signal.Traffic'
        usage:
          $ref: '#/components/schemas/signal.Usage'
        vanished:
          description: Nothing came from the client at the end, so its last freezes and losses are missing.
          type: boolean
      type: object
    signal.Track:
      properties:
        attributes:
          additionalProperties:
            type: string
          description: The publisher's own notes, such as a name. They cannot be changed.
          type: object
        better_codecs:
          description: VP9 or AV1, best first. The publisher sends one of these in codec's place, on the same SSRCs, while a Playable names it. Each needs RTX. A packet's payload type tells its codec.
          items:
            enum:
              - CODEC_UNSPECIFIED
              - CODEC_OPUS
              - CODEC_VP8
              - CODEC_H264
              - CODEC_VP9
              - CODEC_AV1
            type: string
          type: array
        codec:
          enum:
            - CODEC_UNSPECIFIED
            - CODEC_OPUS
            - CODEC_VP8
            - CODEC_H264
            - CODEC_VP9
            - CODEC_AV1
          type: string
        encryption:
          enum:
            - ENCRYPTION_NONE
            - ENCRYPTION_SFRAME
            - ENCRYPTION_LIVEKIT
          type: string
        id:
          description: The worker sets id and participant.
          format: int64
          type: integer
        layers:
          description: One to three, smallest first. Audio has one.
          items:
            $ref: '#/components/schemas/signal.Layer'
          type: array
        mid:
          description: The MID that the publisher puts on this track's packets.
          type: string
        muted:
          type: boolean
        participant:
          format: int64
          type: integer
        scalable:
          description: The first layer's stream is the only one. In VP9 it carries the others too, as spatial layers. It needs room version 6.
          type: boolean
        source:
          enum:
            - SOURCE_UNSPECIFIED
            - SOURCE_MICROPHONE
            - SOURCE_CAMERA
            - SOURCE_SCREEN
            - SOURCE_SCREEN_AUDIO
          type: string
        viewers:
          $ref: '#/components/schemas/signal.Viewers'
          description: If set, nobody else receives the track but recorders. It needs room version 6.
      type: object
    signal.Traffic:
      properties:
        loss:
          description: The share of them that was lost, from 0 to 1, before any repair.
          type: number
        packets:
          format: int64
          type: integer
      type: object
    signal.Unpublish:
      properties:
        track:
          format: int64
          type: integer
      type: object
    signal.Usage:
      description: Usage counts the SRTP and SRTCP between a person and the workers, without the headers of UDP and IP.
      properties:
        downlink_bytes:
          format: uint64
          type: string
        estimated_bytes:
          description: How many of those are estimates for what crashed workers had not logged.
          format: uint64
          type: string
        since:
          description: When the count began, which is later than the join if an upgrade was unfinished then.
          format: date-time
          type: string
        uplink_bytes:
          format: uint64
          type: string
      type: object
    signal.Viewers:
      properties:
        identities:
          description: The worker sorts them.
          items:
            type: string
          type: array
      type: object
  securitySchemes:
    adminToken:
      bearerFormat: JWT
      description: A token with the admin grant.
      scheme: bearer
      type: http

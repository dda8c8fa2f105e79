package h2server

import (
	"bufio"
	"errors"
	"io"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// readFrames returns the error that ends the connection. It takes the mutex.
func (c *connection) readFrames(input *bufio.Reader, expectedPreface string) error {
	preface := make([]byte, len(expectedPreface))
	if _, err := io.ReadFull(input, preface); err != nil {
		return err
	} else if string(preface) != expectedPreface {
		return errProtocol
	}
	framer := http2.NewFramer(nil, input)
	framer.SetReuseFrames()
	framer.SetMaxReadFrameSize(initialMaxFrameBytes)
	framer.MaxHeaderListSize = uint32(c.maxHeaderBytes)
	framer.ReadMetaHeaders = hpack.NewDecoder(initialHeaderTableBytes, nil)
	shortHeaders := newShortHeaderReader(framer.ReadMetaHeaders, c.maxHeaderBytes)
	for isFirst := true; ; isFirst = false {
		frame, err := c.readFrame(input, framer, shortHeaders)
		if _, isSettings := frame.(*http2.SettingsFrame); isFirst && !isSettings {
			return errors.Join(err, errProtocol)
		}
		if err := c.processFrame(frame, err, isFirst); err != nil {
			return err
		}
	}
}

// readFrame lets endStalledTransmissions time the frame from its first byte.
func (c *connection) readFrame(input *bufio.Reader, framer *http2.Framer, shortHeaders *shortHeaderReader) (http2.Frame, error) {
	if _, err := input.Peek(1); err != nil {
		return nil, err
	}
	frame, isRead, err := shortHeaders.readFrame(input)
	if isRead {
		return frame, err
	}
	c.frameAge.Store(1)
	defer c.frameAge.Store(0)
	return framer.ReadFrame()
}

// processFrame handles one result of ReadFrame. It takes the mutex.
func (c *connection) processFrame(frame http2.Frame, err error, isFirst bool) error {
	if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders && err == nil {
		return c.processHeaders(headers)
	}
	c.mutex.Lock()
	if isFirst && !c.isLingering && !c.isClosed {
		_ = c.socket.SetReadDeadline(time.Time{}) // It fails only on a closed socket.
	}
	var call *stream
	var message []byte
	if data, isData := frame.(*http2.DataFrame); isData && err == nil {
		call, message, err = c.processData(data)
	} else if err == nil {
		err = c.processControlFrame(frame)
	}
	if err != nil {
		err = c.resetOnStreamError(err)
	}
	if err == nil {
		err = c.waitForCapacity()
	}
	c.mutex.Unlock()
	if call != nil {
		c.input.hasStartedCall = true
		c.permit.Acquire()
		call.unaryHandler((*Call)(call), message)
	}
	return err
}

// resetOnStreamError returns err unless it concerns only one stream.
func (c *connection) resetOnStreamError(err error) error {
	streamError, isStreamError := errors.AsType[http2.StreamError](err)
	if !isStreamError {
		return err
	}
	if !c.isDraining && streamError.StreamID%2 == 1 {
		c.lastStreamID = max(c.lastStreamID, streamError.StreamID)
	}
	mustQueue(c.framer.WriteRSTStream(streamError.StreamID, streamError.Code))
	if s := c.streams[streamError.StreamID]; s != nil {
		s.close()
	}
	return nil
}

// findStream returns nil for a stream that has closed or was ignored, whose frames may still arrive.
func (c *connection) findStream(id uint32) (*stream, error) {
	if id > c.lastStreamID && !c.isDraining {
		return nil, errProtocol
	}
	return c.streams[id], nil
}

// processData returns the stream and its message if frame completes a unary call.
func (c *connection) processData(frame *http2.DataFrame) (call *stream, message []byte, err error) {
	// The connection's window is returned on receipt, so that one unread stream does not stall the others.
	if c.unacknowledgedBytes += frame.Length; c.unacknowledgedBytes >= connectionWindowBytes/4 {
		mustQueue(c.framer.WriteWindowUpdate(0, c.unacknowledgedBytes))
		c.unacknowledgedBytes = 0
	}
	s, err := c.findStream(frame.StreamID)
	if s == nil {
		return nil, nil, err
	}
	if s.receiveWindow -= int(frame.Length); s.receiveWindow < 0 {
		return nil, nil, http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	}
	message, err = s.receiveBody(frame.Data(), frame.StreamEnded())
	if s.updateCharge(); message == nil {
		return nil, nil, err
	}
	return s, message, nil
}

func (c *connection) processControlFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if frame.IsAck() {
			return nil
		}
		return c.processSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			mustQueue(c.framer.WritePing(true, frame.Data))
		} else if frame.Data == drainPingData {
			c.queueFinalGoAway()
		}
	case *http2.WindowUpdateFrame:
		return c.processWindowUpdate(frame)
	case *http2.RSTStreamFrame:
		// RFC 9113 makes the reset of an idle stream a connection error. But grpcio sends one for a call whose deadline
		// precedes its HEADERS, and closing the connection would fail all other calls. Lower stream IDs may still follow.
		if s := c.streams[frame.StreamID]; s != nil {
			s.close()
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *connection) processSettings(frame *http2.SettingsFrame) error {
	previousWindow := c.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingHeaderTableSize:
			c.headerEncoder.SetMaxDynamicTableSize(setting.Val)
			c.blocks = blockCache{}
		case http2.SettingInitialWindowSize:
			c.initialSendWindow = int(setting.Val)
		default:
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	mustQueue(c.framer.WriteSettingsAck())
	if c.initialSendWindow != previousWindow {
		for _, s := range c.streams {
			if !s.growSendWindow(c.initialSendWindow - previousWindow) {
				return errFlowControl
			}
		}
	}
	return nil
}

func (c *connection) processWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if c.sendWindow += int(frame.Increment); c.sendWindow > maxWindowBytes {
			return errFlowControl
		}
		c.resumeStreams()
		return nil
	}
	s, err := c.findStream(frame.StreamID)
	if s != nil && !s.growSendWindow(int(frame.Increment)) {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	}
	return err
}

// processHeaders takes the mutex.
func (c *connection) processHeaders(frame *http2.MetaHeadersFrame) error {
	if frame.StreamID%2 == 0 {
		return errProtocol
	}
	s := &stream{connection: c, id: frame.StreamID, fields: frame.Fields, receiveWindow: streamWindowBytes}
	s.changed.L = &c.mutex
	isValid := s.parseHeaders() && !frame.Truncated

	c.mutex.Lock()
	defer c.mutex.Unlock()
	var err error
	switch open := c.streams[s.id]; {
	case open != nil && frame.StreamEnded() && len(frame.PseudoFields()) == 0:
		// No handler reads request trailers. They end the body, which a handler then reads.
		if open.unaryHandler != nil && !open.isStarted {
			open.startHandler()
		}
		if !open.isClosed {
			_, err = open.receiveBody(nil, true)
		}
	case open != nil:
		err = http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	case s.id <= c.lastStreamID || c.isDraining || c.isClosed:
	case !isValid:
		err = http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	case len(c.streams) >= maxStreams || c.handlerCount >= maxHandlers:
		err = http2.StreamError{StreamID: s.id, Code: http2.ErrCodeRefusedStream}
	default:
		c.lastStreamID, c.streams[s.id], s.sendWindow = s.id, s, c.initialSendWindow
		if frame.StreamEnded() {
			_, err = s.receiveBody(nil, true)
		}
		if err == nil && s.unaryHandler == nil && !s.isStarted && !s.isClosed {
			s.startHandler()
		}
		s.updateCharge()
	}
	if err != nil {
		_ = c.resetOnStreamError(err) // err is a StreamError.
	}
	return c.waitForCapacity()
}
